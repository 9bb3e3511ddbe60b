# A lock on a key waits for updates of other columns (partly fixed)

- **Found by:** a tester of clients, with Spring's `REQUIRES_NEW`. 0.3.0 has it too.
- **Symptom:** An insert that referenced a secondary unique key waited for an open update of the parent's balance, and `FOR KEY SHARE` still does.
  A thread that holds both transactions waits until its timeout. PostgreSQL does not wait.
- **Cause:** A presence lock conflicts only with a deletion, so it protects only the primary key. Both statements therefore share-locked the whole row.
- **Fix:** A reference to a global unique index locks only the index's entry, which a deletion, a move or a new key changes. A local index is reached through other rows, and still locks the row.
- **Still open:** `FOR KEY SHARE` returns values, which the open update would invalidate. A snapshot read beside a presence lock would only move the wait to the commit's validation.
  It needs a read set that names columns.
- **Test:** `ReferencedKeyLockTest`, whose `keyShareDoesNotWaitForUpdateOfOtherColumn` is an expected failure.
