# Resident spans

## Problem

With 732,000 accounts in a region, a third of the reads at mirrors missed, and RocksDB's gets and seeks had four times the samples of the client sockets.
The row cache was a lossy table with one entry per form of read. Its loads skipped a span above 109 MiB, which the accounts exceed, ran at idle priority, and proved no absence.
Followers paid one `RocksDB.get` on the node loop per applied delta.

## Options

| Option | Result |
|---|---|
| A larger table and larger loads | Not built. An index takes an entry per prefix and direction, a full bucket drops entries, and the loop inserts each loaded row. |
| A skip list of pages | Not built. About 30 dependent cache misses per lookup among 150,000 pages (estimate). |
| Pages of fixed size | Not built. Scattered inserts split every full page within a minute of payday, which doubles the memory. |
| Pages on the heap | Not built. Each copy on write would be promoted: about 40 MB/s at the peak (computed). |
| **Pages of variable size in log-structured slabs, under arrays of abbreviated keys** | Chosen. A page is also the unit of a load, so the loop only copies it, and replays the writes since the chunk's read. |

The table of results stays, at a third of its size, for skewed reads of spans that are too large.

## The store alone

CPU time of one thread in µs, on a machine with a load average above 100. 732,000 accounts of 170 bytes, Zipf 0.6, postings of 150 bytes, all files in the page cache.
The previous cache had 655 MiB beside a block cache of 393 MiB, and was warmed only by the same number of reads, without its loads. The new one had 800 and 160 MiB.

| | Previous | Resident |
|---|---|---|
| Balance | 3.9, 4.0 | 1.4, 1.1 |
| Last ten, of 1.5 million postings | 28, 22 | 5.0, 4.9 |
| Cache work of a posting: two reads and three writes | 9.0, 8.4 | 10.6, 11.8 |
| Load of the three spans, 423 MiB | | 4.7 s, 4.0 s |
| Last ten, of 5.1 million postings; a fifth of the rows is resident | 66 | 33 |

A write costs more, since it copies a page of 3 KiB that is not in the processor's cache.
Reading the seven rows of the last line with one seek instead of seven lookups took 25 µs instead of 33, so a round's neighboring misses now share a seek.

With 50 million postings of 50 bytes, only a fifth of the index is resident. The last ten then took 79 µs, 81 without the shared seek, and 88 before: no real gain.
Over a longer run the larger table of results should win there, since it holds only ten rows of the busiest accounts (not measured). Moving memory between the table and
the spans by their hits is the next step.

## Memory

Fixed shares for the heap, both caches and the hints added up to more than the node. A smaller heap would lower the limits of queries and sessions, and run ZGC more often.
So the resident set is measured, and resident spans absorb the difference. The block cache shrank from 24 to 10% of the heap, which partitioned indexes and filters allow.

## RocksDB's settings

1.5 million postings with their balances, written to a store of 400 MB; then uniform reads through a view. Single runs on a busy machine, so differences below 25% are noise.

| | Compaction, CPU s | Written, GB | Size, MB | Get, µs | Reverse seek, µs |
|---|---|---|---|---|---|
| Memtables of 32 MiB | 10.5 | 1.55 | 685 | 16 | 87 |
| **Of 20 MiB** | 8.2 | 1.70 | 759 | 15 | 67 |
| Blocks of 16 KiB | 9.5 | 1.53 | 674 | 20 | 90 |
| 16 files in level 0 | 6.0 | 1.13 | 685 | 18 | 72 |
| No compression | 5.1 | 1.38 | 927 | 18 | 81 |
| Universal compaction | 3.2 | 1.19 | 832 | 15 | 65 |

10 s is 3% of a core at payday's rate. Universal compaction needs twice the disk space, and no compression a third more, so the settings stay.

## Cold rows on the node loop

Handing every miss to a pool would cost more than a read of the page cache. So `RowPrefetcher` acts only while `DiskWaitMeter` reports waits, and the loop can still wait
for about 25 ms in every 2 s. Its effect is checked in the simulator only. [Its first rule](full-bank-on-41-sites.md#the-store-stayed-cold) overloaded a busy leader.

## On a cluster

Three sites and four nodes of two cores, 732,000 accounts per region, the hot region split over its two nodes, 40 s after a restart. Single runs, with 7 to 9% of steal.

| | First version | With the changes below |
|---|---|---|
| Misses of the two mirrors at the peak | 20,611 and 0 | 0 and 0 |
| `RocksDB.get`, % of each hot node's CPU | 2.9 and 0.6 | 5.3 and 0.6 |
| Peak resident set, MiB | 3,232 | 3,240 |
| Missed operations; 7.6% without resident spans | 9.0% | 9.0% |

So this change alone does not serve the peak: the hot nodes stayed saturated, by their loops, sessions and compilers. The node that also follows two other regions fills its memory.
The first version charged each chunk its wait for a core, halved weights in five minutes, and counted a mirror's miss like a local one.
