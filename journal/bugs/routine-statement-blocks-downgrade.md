# A routine with `MERGE` blocked the way back

- **Found by:** the tester of the operator's tools.
- **Symptom:** Before `--finalize`, a trigger function with `MERGE` was accepted. The previous build then failed every write to its table.
- **Cause:** The gates of protocol version 9 covered stored types and marks, but not the text of routines.
- **Fix:** A new body with a statement that version 8 cannot parse gets 55000 until the upgrade is finalized. The text of `EXECUTE` is data, and is not examined.
- **Test:** `UnfinalizedUpgradeTest.domainNeedsFinalizedUpgrade`.
