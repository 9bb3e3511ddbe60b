# A constrained table got no new key space while an allowed site was down

- **Found by:** the tester of the fixes to the operator's tools.
- **Symptom:** With one of three allowed sites down, `TRUNCATE` and `CREATE INDEX` hung, and after a first fix got 55000. In 0.3.0 both
  succeeded, by writing to a forbidden site.
- **Cause:** The [fix of that leak](constraint-lifted-by-schema-change.md) moves new key spaces to the allowed sites, and a
  group took no new voter that had not caught up.
- **Fix:** This move promotes the unreachable minority without waiting. The new group is then [merged without it](absent-voter-never-counts.md).
  A group of two voters would break the site rule.
- **Cost:** The returning node needs a snapshot of the merged group.
- **Test:** `AllowedSiteOutageTest`.
