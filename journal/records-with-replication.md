# Clients' records with logical replication

A tester who wrote none of the code recorded what clients sent and received while nodes failed, and checked each record against the [promises](../docs/reference/guarantees.md).
No record shows a lost row or a wrong answer. Comparisons with PostgreSQL found two silent losses in replication, and both are fixed.
Everything ran on four saturated cores of a shared machine.

## Under faults

| Commit | Run | Size | Faults |
|---|---|---|---|
| 128105ad7 | Replication to PostgreSQL | 9,982 transactions | 8 |
| 4f80555c5 | Replication from PostgreSQL | 28,512 transactions | 6 |
| a484fd853 | Replication to PostgreSQL | 8,264 transactions | 8 |
| abfeb984d | A site is killed and returns, and its clients move | 85,452 values, 7,164 transfers | 1 |
| d47a00cf4 | Rolling upgrade from c18afc5e, back, forward, then a restore | 122,780 calls | 12 restarts |
| d47a00cf4 | A subscription's first copy | 400,000 rows, 6,949 transactions | 6 |
| 48636504c | Postings, blocks and payroll | 73,726 calls | 7 |
| bf42db9df | Postings, blocks and mixed statements | 52,765 calls | 6 |
| bf42db9df | Replication to PostgreSQL | 4,924 transactions | 5 |
| bf42db9df | Replication from PostgreSQL | 13,525 transactions | 4 |
| bf42db9df | A site is cut off and returns, and its clients move | 84,583 values, 7,158 transfers | 1 |
| 3f6d56db6 | `muro check`, which **failed** | 77,398 calls | 5 |

`bin/replication-check` checked the five replication records. It reported all 13 planted anomalies, and none between two PostgreSQL servers.

**Some refusals came later than the promised 5 s:** 6 of 1,697 on 48636504c, and 29 of 3,234 on bf42db9df, the last after 10.3 s.

## A stale read that hung

`muro check` on 3f6d56db6 ran on four sites with seed 71001 and `--seconds 170 --workers 2 --tellers 1 --postings 6000`. Two calls reached the client's timeout of 20 s:

- A schema change, while a node was slow.
- A balance read with a `muro.max_staleness` of 4 s, at a healthy node. It began as a killed node of another site became reachable again. That node then removed replicas, and groups moved and merged. Other reads at the healthy node succeeded.

The read's cause is not known, and it has no reproduction.

## Finds

| Find | State |
|---|---|
| A slot skipped changes while its publication was dropped or renamed. | Fixed in 794bdf3f1 |
| A subscription dropped the changes of a new partition and of a renamed table, and accepted a re-created slot. | Fixed in 934d1481e |
| Reads got 57P03 during the split of a group with 41 voters. | Fixed in 7d85871e8 |
| A group missed a block's round in 3 of 459 seeds on f4d2e88d. | Fixed in de7101862, but [another cause remains](bugs/unproven-snapshot-gets-57p03.md) |
| Identity columns and foreign keys' actions replicate differently from PostgreSQL. | [Open](bugs/replication-differences.md) |
| A subscription needs extra round trips for each update of a primary key. With about 5% of such changes, its lag reached 230 s. | [Open for referenced tables](subscriptions.md#what-remains) |

The comparisons had 48 cases of `pgoutput`, 45 of subscriptions, 60 seeds of pipelined upserts and at least 19 of random migrations. Six more of the latter differed only in a swap of columns under `REPLICA IDENTITY FULL`.

## Simulations

Of 2,800 new seeds in 18 simulations, 1,201 ran on f4d2e88d, with the three failures above. The other 1,599 passed on d47a00cf4, 48636504c, bf42db9df and 3f6d56db6.

## Not covered

`recover` with slots, Debezium, S3, clock faults, one-way partitions, and more than 128 nodes on real sockets.
