# Clients' records during the redesign of reads, writes and slices

A tester who wrote none of the code recorded what clients sent and received while nodes failed, and checked each record against the [promises](../docs/reference/guarantees.md).
No record shows a lost row or a wrong answer. The checkers reported all 27 anomalies that were planted in the last record.

## Under faults

Each run had five nodes in four sites, on four saturated cores. The faults were kill, stop, pause, partition, wipe, an old disk, an old majority and a kill of all nodes.

| Commit | History table | Calls | Faults |
|---|---|---|---|
| 0297e0a9 | Plain, then sliced | 91,199 | 8 |
| aeca9c47 | Sliced | 66,015 | 6 |
| bf1761d9 | Closed slices | 74,285 | 8 |
| 28a48d26 | Partitioned | 39,692 | 7 |
| dda37099 | Closed slices | 79,448 | 8 |
| 6e51b664 | Plain, with an `INCLUDE` index | 127,729 | 9 |
| 6e51b664 | Closed slices | 176,574 | 14 |

**Some refusals came later than the promised 5 s:** 9 of 2,021 on dda37099, and 6 of 2,842 in the last record. Two of them were calls of `drop_slices` during the loss of a majority, after 28 and 50 s.
There is no cause or reproduction yet. In 88 simulated cases, `drop_slices` ended at most 3.9 s after the loss, in whichever step it was (`SliceRemovalOutageTest` keeps five).
It also waits for any rewrite of its table, so those two calls may have begun long before the loss.

A rolling upgrade from c18afc5e, back, forward again and finalized, held under load with 4db27e32, dfad5e29 and 9e82c4a5. So did the upgrade from 0c2ac4b6 after a kill of all nodes, with c3d81295 and df142fe3, and the restores of their backups.

Not covered: clock faults, one-way partitions, power losses, S3, and slicing at the first load under faults. The sliced records used tails only lightly.

## Defects of the new features

The records found none of these. They came from comparing statements with PostgreSQL, and from using the features as an operator would.

| Defect | Outcome |
|---|---|
| `drop_slices` ignored `search_path`, and deleted the rows of a table in another schema. | Fixed in 895fc126 |
| `DELETE FROM ONLY` and `TRUNCATE ONLY` emptied a partitioned table. | 0A000 since eabf4a88 |
| A plan that statements with literals shared stored `'3'` as zero in an `interval day` column. A literal is parsed with its column's modifier, a parameter without. | Fixed in 618c00b7 |
| One `UPDATE` let the allocator merge the slices that an operator had set. | Fixed in 7df858b2 |
| `ATTACH PARTITION` reordered columns, and dropped an owned sequence. | 0A000 since eabf4a88 |
| Triggers on partitions fire differently from PostgreSQL's. | Fixed |
| A NULL key that is inserted into a partition gets 23514 instead of 23502, and `drop_slices` calls a partition a view. | The first is fixed |

## Second pass: guarded blocks, slices by default and staged deltas

A tester who wrote none of these changes checked P1 to P6 and the contract's SQLSTATEs again, on four shared and saturated cores.
**No record shows a lost row or a wrong answer:** 1,081,948 calls with 53 faults, counting calls that found a node down. The checkers of the three workloads below reported all 13 planted anomalies.

| Workload | What its checker requires |
|---|---|
| Postings | Each read of a history equals the model at one version within the call. |
| Blocks | A block that reads at home and then elsewhere has one fresh snapshot, also of migrations that commit with a row. No two blocks order two commits differently. |
| Payroll | A transaction that adds to 6,000 accounts is in all of them or in none, beside transfers near a `CHECK` limit. |

| Commit | Workloads and changes | Calls | Faults |
|---|---|---|---|
| d660faec | Postings and blocks, with moves and schema changes | 42,191 | 5 |
| 1fdf8d7a | Postings, while the slices' bounds change | 108,925 | 6 |
| c1039675, cae31283 | Blocks, with migrations and moves | 68,704 | 8 |
| 68a496ab | Postings, while the table is sliced, closed and cut; then three restores | 289,079 | 0 |
| 667067e5 | Payroll, with moves and schema changes | 39,867 | 10 |
| 8db19cd5 | Postings and payroll; then `recover` from one of three sites | 24,572 | 1 |
| 13c3326d, d30f316e | A rolling upgrade from c18afc5e, back, forward and finalized; then a restore of the archive | 329,495 | 24 restarts |
| fb55aad3 | Postings, blocks, and the first pass's transfers, bookings, queues and locks | 134,347 | 13 |
| d30f316e | Payroll and blocks, with moves and schema changes | 44,768 | 10 |

Late refusals remain: on fb55aad3, 11 of 3,069 calls with 57P03 took over 5 s, and the slowest 15 s. During the first upgrade, 23 of 122 did, on cores that were overloaded before it began.
During the second, the archive lagged by three minutes and reported that. It caught up when the load ended.

| Other test | Cases |
|---|---|
| Concurrent `COPY` with overlapping keys, against PostgreSQL, under 41 further faults | 28, about half of them sliced |
| Random statements on sliced and partitioned tables, against PostgreSQL | 131 seeds |
| Three interleaved transactions and migrations, against PostgreSQL's serial orders | 190 |
| A write after a query or cursor whose result another transaction has changed | About 8,100 |
| Migrations of a sliced table, and checks that call functions, against PostgreSQL | 87 |

| Finding | Outcome |
|---|---|
| A block got 57P03 beside a layout change, without a fault. ec201f5f had relaxed the test that shows it. | Mostly fixed in 13e96b0e, which restored the test. A rare incomplete round is a [known issue](bugs/unproven-snapshot-gets-57p03.md). |
| A `STABLE` function in a `CHECK` saw the writes of its statement's `WITH`, and so accepted a row that PostgreSQL refuses. | 0A000 since fb55aad3, whose test has that case |
| With 2,500 sessions and statements of about 1 ms, a `low` role got nearly the service of a `normal` one. | **Still so after f39ddb78:** 5.8 against 7.3 transactions a session, and a median wait of 3.9 against 3.3 s. A `high` role's median was 0.1 s, and its p99 5.6 s. One run; the cause is not known. |
| `\drds` and `pg_dumpall` omitted a role's priority. | 2ed6c173; not checked again |
| An open writer sometimes gets 40001 while another session changes the tables of another schema. | c18afc5e does the same. The statement that causes it is not known. |

### Seeds

3,814 new seeds ran on the simulations, in 3,935 runs, and 415 on `SealedStoreTest` and `SegmentFileTest`. They were spread over the commits from d660faec to 37721a4b; 407 of them ran on the last two builds.

| Test | Runs | Failures |
|---|---|---|
| `LargeTransactionTest`, `StagedDeltaTest` | 999 | 0 |
| `BlockSimulationTest` | 618 | 2, the first finding above |
| `BankSimulationTest` | 594 | 1: too few commits in `chainedPreparesSurviveFaults`, [as before](bugs/distant-hot-row-backlog.md) |
| `SliceSimulationTest`, `TailSimulationTest` | 444 | 0 |
| `DirectCommitTest` | 432 | 0 |
| `SchemaSimulationTest` | 141 | 0 |
| Locks, clean stops and `RandomFaultTest` | 707 | 0 |

### Changed tests

Every hunk from 15b164a7 to 37721a4b that removes a line of a test was read.

| Change | Verdict |
|---|---|
| be3da479 allows four incomplete rounds in `layoutChangesFailNoBlock`, after a seed had failed. | Less strict than 13e96b0e. It still allows no refusal, as the first version did. |
| cfe47f67 doubles the commit rate in `StandbyMirrorTest`; 85b5bb30 enlarges a backlog in `CompoundMoveTest`. | The first follows a narrower rule for handing a leader back. The second is stricter. |
| e7329767 makes `AnalyticReadSetTest` change a column that its cursor reads. | As strict under validation by column, and it adds a deletion and an insertion. |
| 0dae8876, 95d1575f and fb55aad3 delete tests, or cases of a script. | Their behavior was removed, replaced or refused in the same commit. |
| 46d416a5 polls in `ConsoleReportTest` without a timeout of its own. | As strict, but a failure is a hang. |
| All others | As strict |

Not covered: clock faults, one-way partitions and power losses outside the simulations; S3; sites of three or more nodes, whose rounds one node runs; and the standby mirrors and handbacks of a real cluster, which start only at a peak.
