# Explicit locks

Flyway, five of eleven surveyed applications and three job queues need advisory locks or `SKIP LOCKED`. With plain `FOR UPDATE`,
eight workers with 20 ms jobs did 29 jobs/s.

## Advisory locks

| Option | Verdict |
|---|---|
| Keys in a leader's lock table | Not built. Those locks only avoid conflicts: a wound, a leader change or a split drops them, and the commit's validation makes up for it. An advisory lock guards work that no commit validates. |
| A queue per key in the system group, with one lease per node | Chosen. It survives leader changes, and costs two commits per lock. |

No wall clock is compared. The holder counts 8 s from the start of its last renewal; the system group's leader deletes a lease record
that it has seen unchanged for 9.9 s. A paused holder cannot notice in time, so its commits also require that record's presence.
A review found that an online `ALTER TABLE` or `CREATE INDEX` still succeeded without the record, since it commits in transactions of its own. The one that starts
its job now requires the record too (`AdvisoryLockFenceTest`).

Replay was the difficult part. Releasing at once is wrong: the replay would continue with a lock that another session has held meanwhile.
Keeping an attempt's locks for its replay is wrong too, since the same deadlock would recur. So locks that precede the checkpoint are released when
it is discarded, and all others at once.

Wound-wait cannot see a cycle through an advisory lock. A waiter therefore drops its row locks after 1 s, which is always safe.

## SKIP LOCKED

| Option | Verdict |
|---|---|
| The leader's scan skips locked keys | Not built. A filter, a sort or a secondary index lies between the scan and `LIMIT`, so the scan would lock rows that the query never returns. |
| Candidates from a snapshot, locked above the sort | Chosen. It is PostgreSQL's plan shape. It costs a round trip for each skipped row. |

`UPDATE ... WHERE id IN (SELECT ... SKIP LOCKED)` needs its own plan. A semi join is not reordered, so the outer scan would lock the whole
table. `DequeuePlanner` runs the subquery first.

## Measurements

pgbench, eight workers, 20 ms jobs, an index on `(state, id)`, nodes without warm-up on a shared machine. Every job ran once.

| Cluster | Load average | Jobs/s |
|---|---|---|
| One node | 11 | 168, 175, 175 |
| One node | 41 to 56 | 157, 132, 137 |
| One node | 110 | 80, 101, 69 |
| Three sites | High | 76 |

The dequeuing query takes 13 to 16 ms, and is not profiled. Trying several candidates in one round is the next step.
