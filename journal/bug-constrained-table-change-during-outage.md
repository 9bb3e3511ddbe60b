# A constrained table gets no new key space while an allowed site is down

- **Found by:** the tester of the fixes to the operator's tools.
- **Symptom:** With one of three allowed sites down, `TRUNCATE` failed after 19 s and `CREATE INDEX` never returned. In 0.3.0 both
  succeeded, by writing to a forbidden site.
- **Cause:** The [fix of that leak](bug-constraint-lifted-by-schema-change.md) moves new key spaces to the allowed sites, and a
  group takes no new voter that has not caught up. The online job repeated the move for ever.
- **Fix:** The hang is fixed: such a statement gets 55000 at once, with the node's name, and the job is undone. The leak was
  worse, so its fix stays. The refusal is open. It needs key spaces from a range that the table's group owns beforehand.
- **Test:** `AllowedSiteOutageTest`; `truncateSucceeds` is an expected failure.
