# A routine with `MERGE` blocked the way back (partly open)

- **Found by:** the tester of the operator's tools.
- **Symptom:** Before `--finalize`, a trigger function with `MERGE` was accepted. The previous build then failed every write to its table.
- **Cause:** The gates of protocol version 9 covered stored types and marks, but not the text of routines.
- **Fix:** A new body or view with a statement or a restricted interval that version 8 cannot parse gets 55000 until the upgrade is finalized. The text of `EXECUTE` is data, and is not examined.
- **Open,** from the tester of that fix: other constructs that only version 9 understands still pass, such as `SELECT c.* IS NULL` and `SET (a, b) = ROW(u.*)`. Their tokens do not identify them, so the parser and the binder would have to record each use. There was no time for that.
- **Test:** `UnfinalizedUpgradeTest.domainNeedsFinalizedUpgrade`, and the expected failure `starOperandOfASelectListNeedsFinalizedUpgrade`.
