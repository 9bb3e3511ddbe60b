# A schema change does not wait for explicit locks, and an advisory wait can count as a deadlock (partly fixed)

- **Found by:** the tester of [explicit locks](explicit-locks-are-lost.md).

| Symptom | Cause | Fix |
|---|---|---|
| `TRUNCATE`, `DROP` or `ALTER` passed a `LOCK` or `FOR UPDATE`, whose holder then got 40001. PostgreSQL makes it wait. | It fenced the old keys without locking them. | It takes an exclusion, which waits only for the present holders of explicit locks. That precedes the catalog's lock, so other tables' changes go on. The commit repeats it, for those that have locked since. |
| A new reference, a truncated referencing table or a replaced view gave the holder 40001. PostgreSQL commits both. | These fence the holder's table, and a writer skipped only the fences of routines, types and grants. It also counted all tables that foreign keys connect as used. | A holder moves to any newer catalog in which the tables that it can have used are unchanged. Referencing tables count only after a change of keys. A restore or recovery in between prevents the move. |
| Any role could do that by dropping its own temporary view. | It fenced the view's tables. | It fences nothing, since only that session can name the view. |
| A transaction that waited 1 s for an advisory lock got 40001 if another waited for its explicit locks, even without a cycle. | Deadlock probes follow only the leaders' lock tables. | Such a waiter searches the graph of `pg_blocking_pids`, which has both kinds of wait, once a second. |
| After a deferred write, a handler caught 55P03 from an advisory wait after a tenth of `lock_timeout`. | Only the session turned that early timeout into a replay. | The advisory wait does so itself. |

- **Failed attempt:** The exclusion also blocked new explicit locks. The tester of the change found that `SKIP LOCKED` then returned no rows, even after `ROLLBACK TO`.
- **Still open:** A holder gets 40001 if its statement meets a fence before its node has the new catalog. It also does after a change that only fences its table, if it has called a routine,
  whose tables are not recorded (`newReferenceFailsNoHolderThatHasCalledARoutine`, an expected failure), or has changed a key of the referenced table. Making such changes wait was rejected: PostgreSQL does not wait for `FOR UPDATE` there.
- **Limit:** An online rewrite waits for the holders at its start. Those that lock during it, or during one of the allocator's, get the 10 s of any open transaction, so that they cannot stall it.
- **Cost:** One round to the table's leaders for each change, and one for the commit, from protocol 9 on.
- **Tests:** `ExplicitLockTest.schemaChangeWaitsForAnExplicitLock` and the two after it, `changeOfAReferenceOrViewFailsNoHolder` and the three after it, `advisoryWaiterKeepsAnAwaitedLockOutsideACycle` and `handlerCatchesNoShortenedAdvisoryWait`.

A tester under load showed that a replaced routine, which fences all tables, fails holders in the same way: 23 of 72 whose statements overlapped its commit. There was no time for a fix.
