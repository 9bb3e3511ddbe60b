# `ROLLBACK TO` after a schema change forgot what the transaction had read of the catalog

- **Found by:** the tester of the core.
- **Symptom:** Write skew. One transaction learned of a definition under a savepoint with a schema change, rolled back to it and recorded its use. Another found no use and removed the definition. Both committed.
- **Cause:** Under the catalog's lock, views, queries of the system catalog and errors were not recorded, since the lock covered them. The [undo then released it](undone-change-keeps-catalog-lock.md).
- **Fix:** They are always recorded, against the committed catalog on which the transaction's copy is based, and so are the names of the schema changes themselves.
  A change that succeeds under a savepoint has read that no namesake or dependent view exists, as a reviewer showed, so its dry run must have the same outcome at the commit.
- **Test:** `UnlockedChangeTest.definitionsThatAnUndoneChangeHasShownAreValidated`.
