# Column blocks and vectorized operators

## Problem

Audits read RocksDB row by row through MVCC and computed on `Object[]` rows. They took 4 to 6 s on 4 million history
rows. Reading and decoding the store costs about 1 µs and 400 bytes of garbage per row (the first scan below), so no
faster operator could have reached 20 ns a row without another source of rows.

## Decisions

The rejected options in this section were rejected by arithmetic. None was built.

**A cache, not a second store.** Blocks that Raft replicates would have to follow every split, move and repair. A cache
that is derived from the local store needs two hooks: written keys, and replaced spans. It holds values by column index
and knows no schema, so a schema change does not concern it.

**Patches, not rebuilds.** At 2,400 written rows a second, every one of 500 blocks is dirty at every audit. Rebuilding
them is the first scan again. Reading the changed keys at each query would grow without end. A patch reads each written
key once, and is merged at 256 rows without reading the store.

**The write path passes keys, not values.** Decoding rows on the node loop would cost the tellers. A key that is newer
than the query's timestamp simply stays changed, so commits that are applied out of timestamp order need no special case.

**One vector class.** Every representation is a `long[]`; text is an offset and a length. Gathering, the inner step of
filters and joins, is then one loop for all types and copies no bytes. Plans carry no column types, so the values choose.

**Overflow repeats the batch in the row evaluator.** Errors, scales and large numbers are therefore written once.

**Lookup joins stay on rows.** A teller's join has a few rows, for which vectors only add allocations. The price is a
second, short implementation of the join kinds (`JoinMatcher` beside `JoinPairs`).

## Measurements

`OperatorBenchmark`, 4 million rows, milliseconds of one thread's CPU time, median of 12 (DuckDB: of 3). The machine was
shared, with a load average of 19 to 47, and the unchanged queries show how much that moves the figures. Each version
ran once, so only the change of the hash join is likely to be more than noise.

| Query | First version | DuckDB then | Two-pass probe | DuckDB then |
|---|---|---|---|---|
| Filter and sum | 56 | 15 | 46 | 29 |
| 719 groups | 85 | 33 | 77 | 40 |
| Path join, 4% of the rows | 116 | 60 | 176 | 85 |
| Path join, all rows | 395 | 646 | 445 | 582 |
| Anti join | 60 | 151 | 86 | 248 |
| Hash join with 500,000 rows | 1,230 | 56 | 766 | 88 |
| 500,000 groups, top 10 | 544 | 356 | 329 | 217 |

The worst gap was the hash join. It was not profiled; the guess was its chain of five dependent loads per row (slot, hash,
list head, next row, value). The second version probes first slots in branch-free passes, and skips both lists when the keys are
unique. The two changes were measured only together. The join still misses the target of twice DuckDB's time by far.
The benchmark's keys are dense, which probably lets DuckDB index an array instead of hashing; that was not checked, and
neither an array nor radix partitioning was tried here.

At 40 million rows the first version took 405, 453, 941 and 3,462 ms for the first four queries, and DuckDB 184, 196, 543
and 8,590 ms. The anti join took 649 ms against 2,890, and the first scan 32 s. The hash join had not finished its 12 runs
after about two minutes and was stopped; the cause is not known.

`muro bench audits --profile small --document-bytes 50 --rate 600 --audit-repeats 8` on three sites of one node, in one run at a
load average of about 70, gave medians of 0.13 s (trial balance), 0.25 s (dormant accounts), 0.34 s (segment totals and skewed
exposure), 0.39 s (high risk) and 0.79 s (flows). That includes the distributed executor's own changes, and was not
alternated with the old version.

## What went wrong

- The first local view was opened as soon as a one-row scan had been answered. Meanwhile leaders had begun to answer
  from outcomes that are appended but not applied, so the view could have lacked a committed transfer. It now waits for
  those prepares. Reading the other change found this, not a test.
- The sort's merge held one page of every run, which exceeded a 512 KiB budget in `SpillingTest`. It now merges in passes.
- `ColumnBlockTest` hung in three of its first five runs, with a request unread in the server's socket and its session
  parked. The blocks were not involved: a session carrier that its standby had replaced could change a socket's interest
  without waking the new carrier. With that closed, four of four runs passed.

## The hash join and the block builder, second round

A profile of the hash join put 46% of its time into the probes of the slot and hash arrays, 27% into clearing the hash
buffer (probably stalls that the profiler attributes there) and 7% into gathering. `OperatorBenchmark` with 4 million rows,
milliseconds of CPU time, one run of each version at a load average of 80 to 100. DuckDB's column shows the noise.

| Version | Hash join | DuckDB | 500,000 groups | DuckDB | First scan | Its allocation |
|---|---|---|---|---|---|---|
| Before | 432 | 50 | 288 | 194 | 3,292 | 1,509 MB |
| Direct index for dense keys; no clearing; typed decoding | 100 | 40 | 223 | 198 | 2,503 | 785 MB |
| Also the hash in the slot | 193 | 73 | 230 | 336 | 2,752 | 785 MB |

The last change does not affect the benchmark's join, whose keys are dense, and its gain for the aggregation is within the
noise. A join on sparse keys was not measured by itself. The join is still 2.5 times DuckDB's: it copies the build side
into growing vectors (50 MB), and gathers 8-byte values. What the builder still allocates is mostly RocksDB's two arrays a
row; removing them needs an iterator that fills a buffer, through every layer of the store.

The queue of written keys had a monitor, which the node loop shared with background threads. A reader that was preempted
inside it would have stalled the loop, so it is now a lock-free stack. Its sequence numbers were the reason for the lock.
The reader now assigns them when it drains the stack, which is later than the write and therefore safe.

`LocalViewTest` covers the wait for unapplied outcomes. Without that wait its leader case reads the old balance.

At 40 million rows the hash join now ends: 1,873 ms (1,318 to 2,269) with 5 million build rows. Why it did not before was not established.

## Against PostgreSQL

The first `muro compare audits` on the `small` profile ran on a busy machine (its table is in commit 7bb39de). Muro was 0.9 to 5.7 times PostgreSQL's time, far
from a fifth of it. PostgreSQL's primary has all rows at the head office. Muro needs a round trip for the snapshot and at least one
for the tasks, and its trial balance, which computes little, took 92 ms. A fifth of PostgreSQL's slowest audit is 89 ms, so no
operator can reach the target on this profile. The worst gap, the high-risk audit, reads few rows in dependent stages, each a wide-area trip.

Nothing was changed for this comparison, and a larger profile, where computation would dominate, was not run. In a profile of three nodes, block
scans took 55% of the tasks' time: 32% decoded columns, 18% being the keys that place a chunk's bounds in a block, which path joins need anyway.
Key filters did not show among the large entries, so they still apply above the scan.
