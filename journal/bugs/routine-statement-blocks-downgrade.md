# A routine with `MERGE` blocked the way back

- **Found by:** the tester of the operator's tools.
- **Symptom:** Before `--finalize`, a trigger function with `MERGE` was accepted. The previous build then failed every write to its table.
- **Cause:** The gates of protocol version 9 covered stored types and marks, but not the text of routines.
- **Fix:** A new body or view with a statement or a restricted interval that version 8 cannot parse gets 55000 until the upgrade is finalized. The text of `EXECUTE` is data, and is not examined.
- **Not covered,** from the tester of that fix: other constructs that only version 9 understands still passed, such as `SELECT c.* IS NULL` and `SET (a, b) = ROW(u.*)`. Their tokens do not identify them, so the parser and the binder would have to record each use.
- **Since 0.7.0:** No cluster goes back to version 8, so the gate and its tests are deleted. Version 10 adds nothing to the grammar. A release that does needs such a gate again, as a `ClusterFeature`.
