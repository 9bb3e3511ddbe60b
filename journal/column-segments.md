# Column segments

## Problem

A posting was stored as a row, again in an index, and again in a cache of column blocks: 92 bytes per copy, in the same LSM tree as the balances
([two billion postings](two-billion-postings.md)). The first audit of a region after a restart took 53 s, because it rebuilt those blocks. With monthly slices in RocksDB, an
account's last ten rows needed a slow seek in each of about four months.

All figures here are from a shared virtual machine at a load average of 30 to 90. Unless stated, each is from one run.

## Decision

Past slices are stored as immutable column files **below the write-behind buffer**, as one more level under RocksDB. Nothing above `StoreReader` changes, so each replica seals by itself.
Only the chosen option of each row was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a file know its columns? | It splits keys and rows at their type tags. A field becomes a number only if that number renders to the same bytes. | A schema in the file: rows of older schemas, index entries and version chains would each need a case. |
| How is a deleted row hidden? | The writer turns a deletion inside a segment's range into a marker value. | Keeping the MVCC tombstone while a segment has the key: garbage collection, and every other caller of `delete`, would have to know about segments. |
| How is a seal crash-safe without a write-ahead log? | The file's record and the range deletion are one batch. The file is synced before it, and a replaced file is deleted after a flush. | A manifest file of its own would be durable before the batches that the segment holds. |
| How does a reader avoid RocksDB? | One bit per block, set before RocksDB gets a key of that block, and rebuilt by a scan at the start. | An overlay in memory would have to follow views. |
| How does a reader survive a seal? | It repeats a read if the set of segments has changed meanwhile. The new set is published first, and is right with and without the batch. | A lock would let a preempted background thread stall the tellers. |
| How are files read? | `pread` through the C library, and `preadv2(RWF_NOWAIT)` on the loops. | `FileChannel` is closed for all readers by the interrupt of one cancelled query. With `mmap`, a page fault blocks safepoints, and an I/O error is a signal. |
| Where is the Bloom filter? | In the file, in pages of 256 bytes. | On the heap it would take 61 MB per region. |

A deletion in a range that is being sealed for the first time abandons that seal. It leaves no marker, so the new segment would show the row between its publication and the batch.

## Measured

`SegmentBenchmark`: four months of 2 million postings, CPU time of one thread, three rounds.

| | RocksDB, fully compacted | Segments |
|---|---|---|
| Bytes per row, without any index | 47 | 16.2 |
| An account's rows of all four months | 72 to 77 µs | 19 to 28 µs |
| An absent key above all stored ones; among them | 2.3 to 3.1 µs; 2.0 to 3.1 µs | 0.5 to 0.7 µs; 1.2 to 1.3 µs |
| Two columns of a scan, per row | | 12 to 18 ns |
| Sealing, per row | | 2.0 µs, of which about 30% reads RocksDB and 15% verifies the file |

A third of a seek is the `pread` of its block, so blocks of 128 rows might be a little faster. That was not tried.

One node of two cores, with a region's 732,000 accounts and six of its 24 months, since the scratch disk had no room for more:

```sh
muro bench steady --profile small --ids scattered --customers 293000 --accounts 732000 --history-rows 12200000 \
  --history-months 6 --document-bytes 8 --load-connections 4 --rate 3000 --no-audits
```

| | Before, with 24 months | Now | Target |
|---|---|---|---|
| Bytes per posting, with its 8-byte document | 92 | 26 | 35 |
| A month's totals by customer segment, idle | 0.84 s | 0.23 to 0.28 s in five runs; 0.5 s at a load average of 90 | 0.25 s |
| The same, 3 s after a restart | 53 s | **7.2 s** | 1 s |
| The month's sum alone: idle; after that first audit | | 0.04 s; 0.42 s | |
| CPU of a backup: the first; again, unchanged | | 14.5 s; 5.5 s | |

The first audit misses its target. It was not profiled. It runs in the interpreter beside the node's warm-up, and builds the column blocks of a million accounts and customers, which are not sealed.
In the later ones, the scan takes 38%, of which building the keys is a third, and the path join's key comparisons take 32%.

Sealing another table's slice of 2 million rows beside those tellers took about 5 s. Their p99 was 3.7 to 4.6 ms for reads and 5.6 to 6.2 ms for transfers, as in the 30 s before.

A second site then got its copies over a link of 400 Mbit/s. The group of the 12.2 million sealed rows, 313 MB, took 7.1 s, which is 88% of the link. Just before, the group of the unsealed tables, 92 MB, got 28%.
With 20 million postings, those two groups got 87% and 19%, and the whole repair 42% of 14.6 s. The first transfer pays for the pacer's slow start, and each waits up to 2 s for the allocator's round.
A restore of the backup that shared its files gave the same count and sum.

## What went wrong

| Observation | Cause | Change, and its result |
|---|---|---|
| Tellers started right after the load, at 3,000 operations/s, and missed 13%. In 40 s the node sealed 4 MB of 300. | Unsealed reads overloaded the node, and the sealer had idle priority and 0.05 cores. It also charged its waits for a core as work. | Rows that a load in key order has passed are sealed at once, at ordinary priority with 0.5 cores. 91% were sealed when the load ended, which took 132 s instead of 130. **The tellers were as overloaded as before.** |
| Each read still spent its time in RocksDB. | The history ends two years before today, so a read sought 25 empty months first. Each seek opened iterators on 60 to 100 files of level 0. | The store remembers which past key spaces are empty. No operation was missed then, and the read p99 was 8 to 21 ms instead of 10 s. That build had other changes too. |
| One load ran at 68,000 rows/s instead of 110,000. | Sealing shrank the slices faster than the load filled them. They seemed quiet, so their closing rewrite began during the load. | A shrinking slice now counts as changing. |

I had expected sealing behind the load to lower the bytes written, since level 0's compaction drops sealed rows. It did not: 4.9 GB by the end of the load, with and without it.
That compaction got too little CPU to matter, and took up to 70 s per job. The load also wrote a directory entry for every row, which the closing deleted afterwards.

## Documents of the open month

Tellers insert postings with documents in random key order. A test program wrote 400,000 of them, with 2,800 random bytes each, through the store's options.
Memtables and levels had a fifth of their size, so this stands for a region's month of 5.6 GB. Each variant ran twice, alternately.

| | Bytes written per byte | Compaction, µs per posting | Estimated size of 1,070 MB of documents |
|---|---|---|---|
| Today's options | 6.2, 6.4 | 46, 48 | 1,081 MB |
| Blob files | 3.9, 3.8 | 53, 51 | 133 MB |
| Blob files without garbage collection | 1.6, 1.6 | 25, 35 | 130 MB |
| Level 0 compacted at 32 files, and a larger first level | 3.5, 3.8 | 22, 23 | 1,082 MB |

At 8,000 postings a second, today's options thus need 0.4 cores and 150 MB/s (computed). **None of the alternatives was adopted.** Blob files save no CPU unless deleted values stay for ever.
RocksDB also spreads their size over all keys, so the allocator would have seen 1,010 MB of narrow rows that take 52. A larger level 0 halves the cost, but every seek then opens four times as many iterators,
which caused the overload above. A RocksDB instance or column family of their own would allow it for documents alone, and needs an atomic flush of both.

On a real region with one node of two cores, 2,200 such postings a second for a minute cost 41 µs of compaction each, or 4% of the node, and level 0 reached 16 files. That month was still small.

## Scans

Seconds on a real region of 48.8 million postings, on two cores at a load average of 50 to 65. Each cell has four to six runs, not alternated.

| | Totals | Flows | Exposure | Dormant | High risk |
|---|---|---|---|---|---|
| Column blocks of unsliced rows, [earlier](two-billion-postings.md) | 0.84 | 0.93 | 0.73 | 0.94 | 3.4 |
| Segments | 0.24 to 0.44 | 0.39 to 0.68 | 0.16 to 0.26 | **2.1 to 2.9** | 0.76 to 0.98 |
| Keys are built in place, and the slices merged through a sorted queue | 0.24 to 0.47 | | | 1.8 to 1.9 | |
| `EXISTS` reads one row per parent and slice | 0.25 to 0.35 | | | 1.0 to 1.2 | |

The search for dormant accounts merges twelve months, in runs of three rows. A heap took nine comparisons per run. A slice that has advanced nearly always belongs at the end, which one comparison shows.
In the totals, comparing keys for the two path joins now takes about a quarter, and building them an eighth. Joining on the segments' integer columns would avoid both.

Slices are now merged by parent for `EXISTS`, a scan skips the conditions that a whole slice satisfies, and a hash join's probe builds no keys. On half a region, with two cores of a shared machine,
two alternating starts of each build ran each query three times. The builds also differ by an hour of other changes.

| ms | Totals | Flows | Dormant | Skewed join |
|---|---|---|---|---|
| Before | 132 to 225 | 164 to 243 | 661 to 836 | 66 to 177 |
| After | 115 to 165 | 136 to 195 | 444 to 612 | 47 to 118 |

The first totals took 1.7 s after the load, and 2.0 s when 15 s had passed since a restart. Directly after a start without the warm-up they took 7.3 s, of which the query had 1.7 s of CPU:
the compiler, cache loads and statistics had the rest. Over half of the query builds the column blocks of accounts and customers, which a restart discards. **So the target of 1 s is missed.**

## Backups

A snapshot copies each unchanged segment as an object of its own, named by a random identifier in the segment's index. A digest of the content would need a read of the file, and its checksum has only 32 bits.
The price is that each replica has its own segments: when another node exports a group, it stores them all again. Files of rows are the same from every replica.

A restore still commits rows, since a file that bypasses the log would need its own rules for followers, mirrors and hints. It imports each group's segments in key order, and the nodes read the backup's catalog
before it is installed, so the rows become [inline segments](inline-segments.md). The real region, with 140,000 newer postings of 2.8 KB:

| | Time | CPU |
|---|---|---|
| The first snapshot, 936 MB | 8.7 s | 9.5 s. A quarter of the postings had taken 14.5 s. |
| Again | 5.1 s | 5.7 s |
| A restore into one node of three cores, with the same count and sum | 75 s | 189 s, or 3.9 µs a row |

## What remains

- Documents of the open month, as above.
- A restore decodes and encodes each segment. A snapshot still reads the objects that it shares at the location, to replace damaged ones.
- A changed row makes a scan read its block of 256 rows as rows until the rewrite. Changes all over a month were not timed.
- Column blocks that were built before a seal stay until the next scan of their rows, or for a day.
