# Independent check of the new read and commit paths

Since b3ca7f2b the engine gained mirrors, cache loads, direct reads below unapplied writes, version patches, absence filters, outcome
expiry, leased reads in writers, chained prepares, inferred references, snapshots that outlast schema changes, and shared session
workers. Others had only read that code. A model that wrote none of it ran it against the [promises](../docs/reference/guarantees.md#promises).

**No run gave a wrong answer, lost an update or halted a node.** Three findings concern time and error codes.

All clusters had 3 sites of 2 nodes, on a shared 32-core machine with a load average of 30 to 100, so no latency here is a measurement.

## Promises and their checks

`muro check` covers all of them but wall clocks. At its rates mirrors are hardly used: 936 hits since the nodes' last restart
in seed 811. So a separate pgjdbc program with up to 160 clients recorded every statement and checked each answer. It is not in the repository.

| Promise | Path | Check of that program |
|---|---|---|
| P2, fresh reads | Mirrors, direct reads, cache loads | Each row has one writer, who reads it through the neighbor right after the acknowledgement. All nodes read by key, unique index and prefix. No read is older than the last acknowledged version or shows a refused one. Two rows in different groups are equal. |
| P2, serializability | Chained prepares | Counters through `RETURNING` and `FOR UPDATE` issue each number once. Each version of a hot row is replaced once, and none is read from an aborted transaction, among upserts, deletes, index changes and duplicate keys that fail in another group. |
| P2 | Leased reads | Writers copy a leased row's version. Once its update is acknowledged, the count of rows with the old version is final. |
| P2 | Absence filters | A second insert of an acknowledged primary or unique key gets 23505. |
| P3 | Inferred references | Parents are inserted, deleted, rekeyed and moved while children change parents and both tables change paths. Counts, sums, lookups and joins agree. |
| Readers | Patches, fences | Snapshots of up to 10 s repeat their reads beside writers, `TRUNCATE`, `DROP TABLE`, `DROP COLUMN` and `CREATE INDEX`. |
| P1, P5, P6 | All | At the end every acknowledged insert is present. Refused counter and hot-row transactions are absent. |
| SQLSTATEs | All | Every failure has a documented code. |

Its faults were pauses, restarts and empty disks of single nodes, and partitions and kills of sites, beside forced splits, merges and moves.

## Runs

| Commit | Run | Size | Result |
|---|---|---|---|
| f1a655c0 | `muro check --seconds 330 --tellers 6 --seed 811` | 252,561 calls, 10 faults | **Exit 1**: one `LATE_REFUSAL`; no wrong answer |
| 9090b5fe | The same, seed 812 | 233,755 calls, 10 faults | Passed |
| f1a655c0 | `muro bench outage --transfer-form mixed --seconds 45 --rate 2500`, seeds 821 to 825: one node paused and killed; a site partitioned, killed and paused | 98,176 transfers | Every answer right; 155,920 mirror hits at the end |
| 9090b5fe | The same, seeds 831 to 833: one node killed, a site partitioned, one node paused | 58,927 transfers | Every answer right; 112,115 mirror hits at the end |
| f1a655c0 | Separate clients, 200 s | 961,581 statements, 8 faults | Every answer right; one reader got 40001 |
| f1a655c0 | Readers, hot rows, leases and references, 150 s | 236,413 statements, no fault | Every answer right; no reader failed in 50 schema changes |
| f1a655c0 | Counters and hot rows, mostly from their leader's site, 170 s | 15,673 statements, 5 faults | Every answer right |
| 9090b5fe | All separate clients, 240 s | 1,029,435 statements, 9 faults | Every answer right; six readers got 40001 |
| 127c4183 | The same, 130 s | 644,864 statements, 3 faults | Every answer right; one reader got 40001 |

In the 240 s run, `/metrics` showed 225,523 mirror hits. Chains, cache loads and absence filters have no counter; heap histograms had
instances of each. The hot rows committed fewer than 40 times a second in the run where that was counted, so chains were short. Leased reads in writers have no counter either:
the table had read leases, but their use by writers was not confirmed.

| `SeedSweep` | Runs at f1a655c0, seeds from 8100000 and 8200000 | Runs at 9090b5fe, from 8300000 and 8400000 | Failures |
|---|---|---|---|
| `BankSimulationTest` | 1,017 | 1,018 | 1, the backlog below |
| Its `chainedPreparesSurviveFaults` alone, seeds 0 to 299 | | 300 | 1, the same |
| `SchemaSimulationTest` | 361 | 442 | 0 |
| `LargeTransactionTest` | 679 | 475 | 0 |
| `RandomFaultTest` | 982 | 689 | 0 |

At 127c4183, another 136 runs of `SchemaSimulationTest` passed.

## Findings

**A late 57P03, open.** In seed 811 an `ALTER TABLE` began 2.2 s after `old-majority` had ended and was refused after 5.57 s. The group that the
error names had had a leader for 2.3 s, and was merged into another 0.2 s before the refusal. The likely cause, not confirmed, is that the
recovery used up the statement's deadline and the merge then failed one more attempt. The checker's later rule does not excuse it.

**Readers get 40001 at a node that has just returned, open.** With a schema change every 3 s, eight transactions of plain `SELECT`s failed
with "the schema changed concurrently", and so did one audit of seed 811. All came within seconds of a restart or of the end of a
partition. The four that were traced began after the return, read one table, and failed on a second one. Probably the node still had an old catalog, or its peers still took it for unreachable.
The guarantees except a node that could not be reached while the schema changed. They explain that with an open snapshot, but a new transaction can fail too.

**A hot row that is locked from another site commits 4 times a second.** `chainedPreparesSurviveFaults` fails on seeds 8100032 and 36, because
its backlog outlasts 180 s. The first guess was the lock deadlock that 27badefb fixed, but seed 8100032 drains at the same rate after it. There a
random move left the row's leader in a distant site, and that simulation has no allocator to move it back. In a copy of the test without the
deadline, the backlogs shrank steadily to zero in about 275 s and 225 s, and all other checks passed. The deadline is unchanged.

## Changed tests

These are the tests whose limits, timing or workload changed since b3ca7f2b. No seed changed.

| Test | Change | As strict? |
|---|---|---|
| `BankSimulationTest.chainedPreparesSurviveFaults` (new) | Its floor of committed transfers went from 200 to 100. | No, so 200 is restored. The default seeds commit 870 and 907. Two of 300 seeds stay below it with right answers: 196 loses all nodes four times (138), and 280 refuses 705 transfers with 57P03 (146). |
| `ResponseCheckerTest`, `muro check` | A statement that is over 3 s old at its first fault gets 5 s from that fault. | Looser for those statements only. That is the documented exception, but the original rule was restored in c149a1a1. |
| `AllocationSearchTest` | A displaced region's leader is due after 3 s instead of 6 and 8 s; its copy after 10 s instead of 8. | Stricter for the leader, 2 s looser for the copy |
| `VersionCollectionTest`, `TransactionSemanticsTest` | A small old version is dropped by its key's next write, no longer by time. | Looser, as the design is. Wide versions keep the old limits. |
| `MvccTest`, `BlockScanTest` | No write below a key's newest version | Narrower: such a write now breaks an invariant. `MvccTest` runs twice as long and covers patches. |
| `InterruptedRewriteTest` | 10 ms between cases | Yes; it precedes only the next case's baseline. |
| `RecoveryTokenTest` | B is made the leader first. | Yes; the assertions are unchanged. |
| `OverloadedLeaderTest` | Overloads both admission queues | Yes |
| `PermitQueueTest` | Arrival times follow the shorter maximum delay. | Yes |
| `TellerRoundTripTest` | The payroll's payees are read twice beforehand, so that both nodes have their hints. | Same limit, warmer start |
| `TableLayoutTest` | A nullable path column is now valid, so another invalid path replaces it. One plan is no longer forced. | Yes |
| `PlanChoiceTest`, `ReplayTest`, `OperationGeneratorTest`, `DesignSearchTest`, `NettyTransportTest` | Exact expectations of new behavior | Yes |
| `SchemaChangeIsolationTest` | Snapshot readers may no longer fail. | Stricter |
| `DirectReadTest`, `RandomRewriteTest`, `RowCacheTest` | Add mirrors, inferred paths, and ten times the range deletions | Yes, with the same assertions |

## Not checked

- Dialing on demand, which starts above 128 nodes.
- The expiry of an outcome while a real participant is away for more than 60 s. No fault lasted that long.
- Power loss and clock faults, outside the simulator.
