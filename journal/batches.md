# Batches store their chunks, and each chunk's transaction deletes it

**Problem.** An interest run over 30 million accounts in one transaction blocked their writers for ten minutes and failed at the 4 GiB limit.

| Option | Why not |
|---|---|
| Pin the snapshot, rerun the query for each key range, and store a position | It needs a query that splits by key and repeats its rows. A batch that fails on Friday would hold back version collection until Monday. |
| Commit each chunk with the job's checkpoint | Every commit then writes one key of the system group, so chunks run one at a time. |
| Store the chunks in a table | It changes the catalog twice per batch, and shows in dumps. |

**Chosen.** The rows are stored once, in a key space that no table uses. A chunk's transaction locks and deletes its key, so exactly-once needs no fence, clock or position,
and survives splits, moves and two owners. The key ends with the storage key of the chunk's first row. An ordinary pass over the table's span therefore sends each chunk to the current
leader of its rows. The cost is a two-phase commit per chunk, and one wide-area round trip before it locks any row.

Only a complete set of chunks is applied. An owner that is lost during the query leaves an incomplete *generation*; its successor starts the next one at a new snapshot.

## Chunk size

300,000 accounts on three sites, where each chunk also debits one account at `hq`, on a busy machine:

| Rows per chunk; chunks per leader | Accounts/s |
|---|---|
| 500; 4 | 1,700 |
| 250; 8 | 16,700 |

The postings' foreign key check share-locks the parent rows above 256 rows. All chunks then queued on the debited account, for a wide-area round trip each.

## Pacing

A posting costs about 130 µs of CPU over three copies. Eight concurrent chunks per leader saturated three nodes on three cores: 400,000 accounts took 55 s,
and the median home transfer rose from 45 to 150 ms. A leader's own queue would not show a saturated follower, but a commit's duration shows both. So
`ChunkPacer` lowers the rate when commits take longer than the fastest, at first by 30 ms. Its gain is not shown: it ran only with three nodes on two cores of an overloaded machine.
There it posted 150,000 accounts in 63 s across a killed leader, each exactly once.

That pacer started at 16 chunks/s, and never fell below 8. On `region` at 10,200/s, transfers had a p99 of 155 and 167 ms above the baseline, and the batch took 293 s.
Three nodes of one core gave the same 155 and 165 ms. Their profile was flat, at 16 µs of each loop per posting, so no chunk took long by itself. The query was harmless too.
The worst 10 s were those of the first chunks: their code was cold on every copy, the optimizing compiler took up to a third of a core, and the minimum rate kept the nodes saturated.

The pacer now starts at 4 chunks/s, may fall to 2, and rises by a constant per commit. It falls by a quarter, but only once for all commits behind one pause, and tolerates 40 ms.
One run on `region` then had a p99 of 7.4 and 8.8 ms. That machine was faster and had other changes, so the pacer's own gain is not known.

**The batch is no faster:** about 11 chunks/s per leader, with loops that were half idle. Without tellers it reached 30.

A log of every commit then showed a defect. The baseline was the fastest commit ever, 79 ms. When commits began to take about 130 ms, it rose only to the edge of the tolerance, where
jitter kept the rate at 2 to 3 chunks/s. The baseline is now the fastest commit of the last 4 to 8 s, and one delayed commit no longer lowers the rate.

With settled leaders that changes nothing measurable. Two nodes on two shared cores posted 110,000 accounts beside 6,000 operations/s in 25 s before, and in 34 and 24 s after, the first
with colder code. The first 10 s are the ramp. Then they reached 30 to 40 chunks/s, and 45 to 55 beside 2,500 operations/s, for about 40 µs of the leader's loop per account.

The achieved rate is only about 60% of the pacer's. Each step of 2 s drains its chunks and then takes several round trips to start the next, and `SpanPass` waits for the slowest leader.
Overlapping the steps would be the next gain.

## Statements that cannot fit

An estimate alone would refuse statements that fit, so it only triggers a count at a snapshot. That count is a lower bound, since it omits index entries.

`INSERT ... SELECT` still locks what it reads. It could read a snapshot and validate at its commit, but a single transfer would then fail it with 40001, and a
replay could starve. Committing at the snapshot's timestamp would write below timestamps that readers of the target have already used.
