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
its job now requires the record too (`AdvisoryLockFenceTest`). So does the start of a batch, backup or restore.
That test failed intermittently because it awaited the end of the session with `pg_sleep`, which is 0A000. The next case then asked for a lock under
the deleted lease, correctly got 57P01, and did not check that result.

Replay was the difficult part. Releasing at once is wrong: the replay would continue with a lock that another session has held meanwhile.
Keeping an attempt's locks for its replay is wrong too, since the same deadlock would recur. So locks that precede the checkpoint are released when
it is discarded, and all others at once.

Wound-wait cannot see a cycle through an advisory lock. A waiter therefore drops its row locks after 1 s, unless [some are explicit](bugs/explicit-locks-are-lost.md).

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

A later run on three cores, at a load average of about 40, also timed plain `FOR UPDATE`. Each figure is one run of 5 to 10 s.

| Cluster | `SKIP LOCKED`, jobs/s | Plain, jobs/s | Dequeue, ms | Commit, ms |
|---|---|---|---|---|
| One node | 203 | 44 | 13 | 4 |
| Three sites | 86 | 15 | 21 | 46 |

The target of 145 jobs/s is five times a figure that only one node reaches. With three sites a commit needs a round trip of 37 ms, so eight
workers cannot exceed 8 / 57 ms = 140 jobs/s. The dequeuing query is not profiled. By reading, its snapshot waits for the commits in flight at the head of the index.
Reading candidates at the leader without a snapshot would avoid that, but would show the filter unreplicated rows. It was not built.

## Simulation

The lock service takes a timeout and its nonces from the JVM, so the simulator cannot run it. With both taken from the environment, a test in which
three clients number their turns under one lock, during a pause or a cut of 24 s and overlapping faults, passed 32 seeds. That is too few for a change to leases, so neither is committed.
