# An explicit lock did not always exclude others

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** An older transaction got a row that a younger one had locked `FOR UPDATE`, and `LOCK` in a read-only transaction blocked no writer. A leader change, a split, or 1 s of
  waiting for an advisory lock also ended row locks, and the holder went on. Transactions stayed serializable, but work outside the database was not protected.
- **Cause:** Locks were only in the leader's memory, and an older transaction took them to avoid a deadlock. A read-only transaction took none.
- **Fix:** [Explicit locks](../../docs/internals/transactions.md#explicit-locks) are logged, exempt from wounds, and checked before a result is sent. A read-only transaction holds its table locks
  in a key-value transaction beside its snapshot. On the way it showed that the commit dropped `needsOriginalHolder` from reads of spans, so a wounded scan could commit its lower sequence value.

| Rejected | Reason |
|---|---|
| Only tell the holder | The allocator moves leaders without any fault, and each move could run a job twice. |
| A grant waits for its entry | A commit round for each `FOR UPDATE`. The lease covers that time. |
| A check before each result | Two more wide-area trips for a transfer between regions. The promise of 0.4 s spares short transactions all of them. |
| Protect all locks of such a holder | A queue's anti join share-locks the payments, so idle workers would block older ones' commits. |
| Assume a deadlock once the holder has waited 1 s | Built first. Three transactions that locked in ascending order got 40001. Only a wait outside the lock table still counts so, after 5 s. |

- **Its testers** found that a probe which followed only one blocker missed a cycle beside an idle `FOR SHARE`, that a row which the transaction had already written got no explicit lock, and that a holder without writes was not told of a `TRUNCATE`. The tester of clients found that
  `pg_restore --jobs` lost loads with 40001, since older schema changes took the catalog's lock. That lock is now explicit in an open transaction, and an unrelated earlier change no longer fails its first one.
- **Cost:** Two log entries per locking statement and group at most, and one more round for a commit in several groups or without writes. After 0.4 s a result waits for one round to the leaders. A deadlock of three
  takes about 1 s to end, not 20 ms. A commit that is refused, as during a failover, gets 40001 instead of a second attempt. It needs protocol 9.
- **Tests:** `ExplicitLockRetentionTest`, `ExplicitLockSimulationTest`, `ExplicitLockTest`.
