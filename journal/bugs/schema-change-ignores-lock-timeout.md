# A schema change ignored `lock_timeout` behind a writer, and an index build waited for it without a bound

- **Found by:** the tester of clients.

| Symptom | Cause | Fix |
|---|---|---|
| With a `lock_timeout` of 200 ms, `ALTER TABLE` took 11 s, and the open writer then got 40001. PostgreSQL gives the change 55P03. | The timeout applied only to the wait for explicit locks. A job knows no session. | Before it has any effect, a change with a timeout polls all nodes for the table's writers that are older than itself. |
| `CREATE INDEX` waited until an idle writer ended, which got 40001 anyway. | The fence leaves a writer its locks, and the younger backfill cannot wound it. | A node releases the locks of its transactions that have been behind a rewrite of their tables for 10 s. |

- **Found by the reviewer of the fix:** A transaction lost its locks because a variable of its function had the table's name. It now must have used a key of the table.
  A new trigger or reference still failed writers, and now waits too.
- **Rejected:** Cancelling the job at the timeout, since its undo fences the writer too. Letting any waiter wound a fenced holder, since that may go on to [skip the fence](schema-change-ignores-explicit-locks.md).
- **Cost:** With a timeout, one round to all nodes for each change of an existing table, from protocol 9 on. A writer counts for each table that a word of its routines names, and a new reference also waits for transactions that have only locked rows. Both can give a 55P03 that PostgreSQL would not.
- **Limits:** No deadlock search covers the wait, so a change whose transaction has locks ends it after 10 s, and proceeds. Writers that begin later, or reach the table only through a cascade or dynamic SQL, are not awaited.
  The latter also keep their locks.
- **Regression, fixed:** a renamed table or foreign key counted as a new reference, and waited for the writers of its parent. References are now counted (`ReferencedKeyLockTest`).
- **Tests:** `ExplicitLockTest.schemaChangeWaitsForAnExplicitLock` and the two after it, and `BlockedWorkTest.indexBuildOutlastsAnIdleWriter`.
