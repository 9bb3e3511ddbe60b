# A schema change does not wait for explicit locks, and an advisory wait can count as a deadlock (partly fixed)

- **Found by:** the tester of [explicit locks](explicit-locks-are-lost.md).

| Symptom | Cause | Fix |
|---|---|---|
| `TRUNCATE`, `DROP` or `ALTER` passed a `LOCK` or `FOR UPDATE`, whose holder then got 40001. PostgreSQL makes it wait. | It fenced the old keys without locking them. | It takes an exclusion, which waits only for the present holders of explicit locks. That precedes the catalog's lock, so other tables' changes go on. The commit repeats it, for those that have locked since. |
| A transaction that waited 1 s for an advisory lock got 40001 if another waited for its explicit locks, even without a cycle. | Deadlock probes follow only the leaders' lock tables. | Such a waiter searches the graph of `pg_blocking_pids`, which has both kinds of wait, once a second. |
| After a deferred write, a handler caught 55P03 from an advisory wait after a tenth of `lock_timeout`. | Only the session turned that early timeout into a replay. | The advisory wait does so itself. |

- **Failed attempt:** The exclusion also blocked new explicit locks. The tester of the change found that `SKIP LOCKED` then returned no rows, even after `ROLLBACK TO`.
- **Still open:** A holder gets 40001 if it locks during the commit, or if the change only fences its table, as for a new reference or a replaced view (`newReferenceFailsNoHolderOfItsParent`, an expected failure).
- **Limit:** An online rewrite waits for the holders at its start. Those that lock during it, or during one of the allocator's, get the 10 s of any open transaction, so that they cannot stall it.
- **Cost:** One round to the table's leaders for each change, and one for the commit, from protocol 9 on.
- **Tests:** `ExplicitLockTest.schemaChangeWaitsForAnExplicitLock` and the two after it, `advisoryWaiterKeepsAnAwaitedLockOutsideACycle` and `handlerCatchesNoShortenedAdvisoryWait`.
