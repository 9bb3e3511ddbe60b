# Simulating blocking SQL code, and what the seeds found

## Problem

The bank simulation ended at the key-value interface. The catalog, the backfill, the table layer and the allocator's
moves had never met a fault, and the first three block.

## Running blocking code

| Option | Outcome |
|---|---|
| Platform threads that pass a token, with a hook in `Futures.await` | Not built: a test hook on the hottest path, and threads of crashed nodes to unwind. |
| Virtual threads whose scheduler is the simulated loop | Chosen. No change to production code; a crash just abandons the threads. It needs an internal JDK constructor. |

Wrong guess: that a virtual thread yields only at an await. It also yields at a contended monitor, such as a class
loader's, and a JDK thread then resumes it. With eight simulations in one JVM that corrupted the event queue once in
3,000 seeds. The executor now holds the simulation until the thread awaits a future. One seed's trace hash was compared
between two machines, one of them running eight simulations at once, and was equal.

One JVM per core managed 10 to 40 seeds per core in its first 140 s, since each compiled the same code. Eight
threads in one JVM managed 55 to 130 per core in 210 s.

## Sweeps

Each ran on a newer build than the one before, on 8-core virtual machines. Sweep 2 repeated the seeds of 1, and 6 and 7
mostly those of 5, with other traces. A bank seed is four scenarios.

| Sweep | Schema seeds | Bank runs | Failures |
|---|---|---|---|
| 1 | 1,440 | 960 | 1, 2, 3, and three legal errors that the test did not expect |
| 2 | about 1,300 | about 1,400 | None |
| 3 | 8,597 | 7,813 | 4 |
| 4, with the check that moves end | 3,003 | 2,773 | 5, and the monitor above |
| 5 | 24,580 | 17,319 | 6, 7, 8 |
| 6 | 17,337 | 8,780 | 9, which a recent change of the recovery rule had exposed |
| 7 | 16,586 | 4,415 | 10 |

| # | Symptom | Rate | Cause | Regression test |
|---|---|---|---|---|
| 1 | A published unique index lacked a row | 9 in 1,440 | A write to an unfilled duplicate deleted the other row's entry. A review found it at the same time. | `PendingIndexTest` |
| 2 | 23505 from a statement that set a column to NULL | 2 or more in 1,440 | Its old rows shared a key in a pending index, and were encoded into one map. | `PendingIndexTest` |
| 3 | 57P03 without any fault | 6 in 240 | A prepare counted as stuck by its age alone, while its sibling waited out read leases. | `RefusalDeadlineTest` |
| 4 | 57P03 without any fault | 1 in 1,961 | Two leader transfers each undid the other before its confirmation. | `GroupAdminTest` |
| 5 | 42P01 for an existing table | 3 in 3,003 | A node without the table in its cache trusted the cache when the catalog was unreachable. | `CutOffCatalogTest` |
| 6 | A move ran for ever | 7 in 24,580 | A deposed allocator's record committed after its successor had loaded the records. | `AllocatorNodeTest` |
| 7 | 53100 with empty disks | 2 in 24,580 | Silent followers counted as full disks while the lease was still valid. | `DiskFaultTest` |
| 8 | A group never elected a leader again | 1 in 4,337 | Two former voters were promoted on their old acknowledgements while they deleted their replicas. | `GroupAdminTest` |
| 9 | The system group never recovered | 28 in 17,337 | All nodes crashed within 3 s of the bootstrap, one lost its disk, and no directory recorded that the group had started. | `ReplicaFaultTest` |
| 10 | A group never elected a leader again | 1 in 16,586 | A wiped voter always asked the same voter for a snapshot, which accepted but had missed a split. A seed of `RandomFaultTest` then failed in the same way. | `ReplicaFaultTest` |

Reading the code for the simulation found one more: a statement that a fence had rejected could get the 40003 of the
catalog's commit (`AbandonedFenceTest`). Only 1 and 5 gave wrong answers; 8, 9 and 10 were permanent outages.

The tests of 3 to 10 and `AbandonedFenceTest` were each run without their fix, and failed. The first tests for 3 and 4
passed without it. For 3, a prepare no longer waited for locks by then, so the test uses leader changes. For 4, two
calls fall into step only by chance, so the test undoes each transfer itself.

The fix for 3 has a price: while every node is reachable, a wait behind a prepare has no timeout, like a lock wait.

## Sweeps with deltas, merges, per-span fences and rewrites together

Runs are scenarios times seeds. None failed. Before them, 470 schema seeds, over 1,100 bank runs, 270 replica seeds and 150
Raft seeds had passed with merges and cancellations.

| Commit | First seed | Schema runs | Bank runs | Replica runs |
|---|---|---|---|---|
| 2d28cf8 | 3,000,000 | 226 | 148 | 457 |
| c6244a0 with the [review's fixes](transaction-review.md) | 3,100,000 | 91 | 58 | 175 |
| 36e3280 | 3,200,000 | 52 | 33 | 120 |
| 3f30279 without b8dc899; the first with staged commits | 3,300,000 | 90 | 105 | |
| 5a7757c | 3,400,000 | 257 | 235 | |

The simulator has no RocksDB, so `muro check` covered the row cache and the write-behind buffer, on the fourth build, with five
sites and `--workers 4`. It passed with 110,429 calls under nine kinds of fault (`--seed 41 --seconds 170`), and with 42,372
calls under three kills of all nodes (`--seed 42 --seconds 70 --faults kill-all`).

## Power loss

Four runs on separate machines lost nothing; docs/internals/simulation.md has the figures. In the third, the machines were
released before the benchmark beside `muro check` had made its final check, so only the latter counts.

`muro check` reported outages of 20 s. In the run that was examined they were its own socket timeout: a machine without
power closes no connection, and other clients were served again after 9 s.

Open: after a loss of all nodes, the hot site did not regain its throughput within the run. In the run that was
examined, a group that the hot site used was led from another site, and the allocator counted 91% of its requests
there. The likely cause is that samples count completed requests, and distant clients with a bounded pool complete few.
That was not verified.

## Randomness in libraries

`sameSeedGivesSameTrace` failed with equal results and different traces. Printing every message of both runs showed nine
that differed, all in a histogram. DataSketches' KLL sketch compacts at random, and its t-digest, which replaced it,
sorts with a random pivot, so tied centroids merged in another order. `QuantileSketch` is deterministic. My first guess was
the real clock in the statement statistics; that was a leak too, but not this one.

## Sweeps with mirrors, chained prepares and inferred references

| Commit | First seed | Raft runs | Replica runs | Bank runs | Schema runs | Failures |
|---|---|---|---|---|---|---|
| 2f3ac170 with two admission queues | 5,000,000 | 1,200 | 300 | 900 | 600 | None |
| 01277baa with adjacent followers | 6,000,000 | 12,048 | 3,317 | 2,460 | 1,690 | Both below |
| 27badefb | 7,000,000 | | | 549 | | None |

| Symptom | Cause | Regression test |
|---|---|---|
| 23502 for a column that the statement could not see | `ADD COLUMN ... NOT NULL` was cancelled. The last version with the shadow updated a row that the next one had inserted without the column. `DROP COLUMN` had the same gap. | `HiddenColumnTest` |
| 51 transactions waited for ever | A waiter that may not wound holds no lock, but it reserves one. Older transactions waited behind it, while it waited for younger ones, across two groups. | `LockTableTest` |

Each seed passed with only its fix added to that build.
