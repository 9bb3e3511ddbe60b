# An undone schema change keeps the catalog's lock (partly fixed)

- **Found by:** reading, during the fix of [a failed commit that kept it](failed-commit-keeps-catalog-lock.md).
- **Symptom:** After `ROLLBACK TO` had undone a `CREATE TABLE`, other sessions' schema changes waited until the transaction ended.
- **Cause:** Only the end of the transaction released the catalog's lock.
- **Fix:** `ROLLBACK TO` releases it, and drops its read, if nothing else was read since the savepoint and the transaction had pinned that version (`ExplicitLockTest.undoneSchemaChangeBlocksNoOther`).
- **Still open:** Other reads stay in the read set, and can be of the undone table's key spaces, which the next schema change reuses. Releasing the lock would then trade the wait for a 40001.
  A routine's handler keeps the lock too.
- **Test:** `OpenDifferenceTest.undoneSchemaChangeThatReadRowsBlocksNoOther`.
