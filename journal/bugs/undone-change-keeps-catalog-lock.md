# An undone schema change keeps the catalog's lock (open)

- **Found by:** reading, during the fix of [a failed commit that kept it](failed-commit-keeps-catalog-lock.md).
- **Symptom:** After `ROLLBACK TO` has undone a `CREATE TABLE`, other sessions' schema changes wait until the transaction ends.
- **Cause:** Only the end of the transaction releases the catalog's lock.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.undoneSchemaChangeBlocksNoOther`.
