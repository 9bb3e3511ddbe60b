# Resident tails

## Problem

An account has 67 postings. "Last ten" then took a reverse seek of the index and ten reads of rows: 157 to 305 µs, against 18 for a balance.
A region's postings and their index take about 5.8 GB as resident spans, so a node of 4 GiB held neither. Its mirror sent most of these reads to the leader's node loop.

## Options

The other sizes are computed, for 732,000 accounts.

| Option | Memory | Result |
|---|---|---|
| Resident spans with holes: each parent's ten newest index entries, and their rows | 860 MB | Not built. Each entry repeats its key and a version header, a read needs two rounds, and a row's document comes along. |
| A tail of a covering index | 330 MB | Not built. The engine would have to rebuild an index of 2 billion rows by itself, and store every posting twice. |
| A tail that joins index entries with their rows | 320 MB | Designed, not built. It needs both writes of a posting in one batch, which a staged commit breaks. A load scans both key spaces, and a slice without an index has no tail. |
| **A tail that is derived from the rows alone** | 383 MB, measured | Chosen. The sort key is computed from the row, so each write is self-contained, and a load scans only the rows. The index only speeds up a miss. |

The storage layer knows no schema. A read carries the shape: key spaces, the depth of the parent's key, sort columns, a column mask and the limit.
It travels as an optional part of the index scan, so every path that cannot use a tail reads the scan as before.

A tail has one timestamp, the highest of its writes, so it serves only direct reads, which give up on a newer version anyway.

## What nearly went wrong

- A miss reads through the index. A staged commit applies a row and its index entry in different batches, and a tail that was built in between would lack that row for ever.
  So an index entry whose row is neither in its batch nor in the tail drops the tail.
- If a miss used the ordinary two rounds, their samples would load the whole index and table while the tail is still loading. So the miss builds the tail itself, unsampled.
- A mirror and its source would both scan the rows. The source now defers the mirror's chunk while it is building the same tails, and then copies its pages.

- The first version dropped the tail in a query that may be shipped, and in a read at another site. Those few reads made the whole history resident beside its tails, so each posting rewrote two more pages.
  Residency now also prices writes, and a load stops with the burst that started it.
- The first version took a sort column from column group 0 even if the column was stored in another group. A miss noticed that, but a load would have sorted wrongly.

This replaces `SiblingScan`, which needed parents of under 23 rows, and the shared seek of neighboring rows.

## Measured

All on a shared machine, with four cores for a cluster of four nodes and its client. The regions had 30,000 or 50,000 accounts with 67 postings each. Each figure is from one or two runs.

| CPU time of the leader per saturated read, µs | Last ten | Balance, in the same runs |
|---|---|---|
| c18afc5e, from an earlier measurement with 122,000 such accounts | 157 | 23 to 37 |
| Tail | 25, 28 | 21, 22 |
| Tail over monthly slices | 33, 31 | 17, 21 |

At 6,000 home operations a second on the sliced table, evicting all store files every second changed nothing: the balance's p99 was 1.5 and 1.2 ms, against 1.8 and 1.7 ms in the runs before each, and the two nodes read 0.1 KB per operation from the disk.

On the profile `deep` and a quiet machine of 32 cores, three alternating runs of payday compared c18afc5e with a6b5aef8, which has the first version of tails and also batched commits.
The hot site's home read p99 fell from 1,118, 3,482 and 3,183 ms to 8.3, 4.1 and 2.1 ms, and nothing was missed. The leader's two cores were still full.
In both builds, other leaders spent 0.5 to 0.7 cores on the filter of the postings' keys for the whole run. That scan now stops once tails answer its lookups, or once it has overfilled its filter.

A sliced table pays for one probe of the pending writes per slice. Its rows and open indexes must all be in one group.

The cache alone, on one thread, with 732,000 accounts, their tails and Zipf 0.6:

| | |
|---|---|
| Read a tail | 1.8 to 2.2 µs |
| Prove a new posting's key absent | 1.5 to 1.8 µs, without a filter |
| Apply a transfer: two accounts, two postings and their index entries | 11 to 15 µs |
| Load, from RocksDB with 67 postings per account | 40 µs per account, measured on 73,200; so 29 s for a region |

In a profile of payday at 5,000 operations a second on the sliced table, the cache took 9% of the leader's node loop: half for writes, and half for the checks of commits. Remote reads took about 3%.

About half of a write's time is misses of the processor's cache. Two changes address it:

| Change | Result |
|---|---|
| A changed value is replaced in its page, and a new row is spliced into its tail without decoding the others | Kept. Not measured by itself. |
| A first pass over each batch loads its pages, so that their misses overlap | Removed. With 20 transfers per batch it took 11.5 to 12 µs for the first 640 bytes of each page, and 13 for whole pages, against 14 to 15.5. Reads, which it does not change, were 14% faster in that run too. |
| A hash table from keys to pages | Not built. The searches that it would replace are 14% of the time. |

## Tails or seeks

Once past months were column segments, "last ten" could do without tails. `TailBenchmark` has 24 sealed months and an open one, with 68 postings per account.
These are CPU times of one thread on a shared machine, in two rounds:

| | µs |
|---|---|
| Seeks: the open month's index and rows, and then the newest segments | 45, 41 |
| A resident tail | 1.6, 1.1 |
| Loading one account's tail | 15, 14, so 10 s for a region instead of 29 |

**Both stay: the seeks as the miss of a tail.** They make a cold node safe. At the peak's 3,600 such reads a second, they cost 0.15 cores (computed), and the [standby](warm-nodes.md) that collapsed without slices missed one operation.
Tails earn their code in two places. A mirror has no segments, so each of its reads would be a call to the leader, for another 0.13 cores (computed). And a seek reads about five pages, any of which can be
evicted: that happened by itself in the benchmark's third round. Seeks with evicted files were not timed.

I had taken cold tails for the cause of the slow reads after a change of the slices. A profile showed operators instead: a rewrite of the bounds leaves copies of rows in other slices' key spaces, so it had turned tails off.
Those reads then made whole months resident, since a span's size was estimated from its segments, at a fifth of its pages. Each source of a shape now has its range of sort keys, and ignores other rows.

Carrying loaded tails over to the new shape was designed, and not built. A cache would have to prove that a new key space was empty until it watched it, which a mirror cannot. A reload costs 10 s of background time a month.

The cache loads that ran for minutes after a load had no loop as their cause: a standby builds two regions' tails, at 29 s each and in the time that it has left.

## Reads and the node loop

- The connections of neighbors' calls move to a thread of their own after their hello. With its mirror off, a neighbor's read took about 45 µs there, at 2,700 a second.
  Responses keep their order, so a read that needs the disk is declined, and comes back as a request.
- On the loop, a snapshot's read uses only the row cache and RocksDB's block cache. A miss goes to the pool, whose read fills the block cache, so a repeated read is cached.
- A request from another site that hits the caches stays on the loop. It costs less there than the two wake-ups of a hand-off.
- Sessions still use the meter of disk waits, because RocksDB cannot tell whether a read of a file will wait.

## What remains

- **Two containers remain:** pages for whole spans, and the ring for recent results, with its cached scans for the operators and for writers. One cache of sparse and complete pages would delete the ring, but needs eviction by entry.
  So far the ring only gives its memory to the spans when they lack some. That was not measured at full size.
- **A restart, and a new or closed slice, load the tails again.** A third of that load renders the keys of old months that no tail needs.
- **A read that meets a pending write does not use the tail.** In a sliced table it runs as operators.
- **Only read programs ask for tails,** so a query in a transaction block, or one that computes a string, still reads the index and the rows.
- **A remote read costs its gateway as much as before.** Its time is spread over wake-ups, TLS and system calls.
- **Hints still name the row.** Hints for IBANs that name only the region would save about 185 of 474 MB per node (computed), but the gateway must then ship a query on a partial hint. Storing the account number and resolving it through that key's hints would save 115 MB without shipping.
