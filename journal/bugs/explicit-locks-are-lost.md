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
| Follow waits from leader to leader to find cycles | Waits for deltas and staging are outside the lock table, and one missed edge is a hang. Cycles of two are exact, and others time out. |

- **Cost:** Two log entries per locking statement and group at most, and one more round for a commit in several groups. After 0.4 s a result waits for one round to the leaders. A deadlock of three
  takes 1 to 1.5 s to end, not 20 ms, and a long wait without a cycle can count as one. A commit that is refused, as during a failover, gets 40001 instead of a second attempt. It needs protocol 9.
- **Tests:** `ExplicitLockRetentionTest`, `ExplicitLockSimulationTest`, `ExplicitLockTest`.
