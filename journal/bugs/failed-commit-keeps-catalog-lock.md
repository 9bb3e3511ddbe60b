# A failed COMMIT or a denied statement keeps the catalog's lock

- **Found by** a review of the code, and the testers of triggers and of privileges.
- **Symptom:** after a `COMMIT` that failed while it dropped an `ON COMMIT DROP` table, every schema change and `REVOKE` hung, even once the client had left. The audit log had no `rollback`.
  After a denied `DROP TABLE` and `ROLLBACK TO`, a role without grants held the lock until its transaction ended.
- **Cause:** the commit rolled back only around its last steps, and the session had already let go of the transaction. Privileges were checked under the lock, which no savepoint releases.
- **Fix:** `CommitExecutor` releases all that a transaction holds, whatever ends its commit. The first schema change of a role that is no superuser is checked against the newest catalog before it takes the lock, and again under it.
- **Not done:** releasing the lock at `ROLLBACK TO`. The transaction has seen the catalog, for example in an error 42P07, so any other schema change would then give it 40001.
- **Cost:** that first change is bound twice.
- **Test:** `CatalogLockReleaseTest`, `RandomSchemaEditTest.tableOutlastsItsParentWithOnCommitDrop`.
