# Inline segments

## Problem

A loaded posting of a past month was inserted into a memtable, flushed, compacted, read again and only then encoded into its [segment](column-segments.md).
Three copies of 6 million postings wrote 7.0 GB for 0.24 GB of segments.

All figures are from a shared virtual machine at a load average of 40 to 60. Unless stated, each is from one run.

## Decision

The store's writer encodes each *run* of a commit, its consecutive puts in an empty range, as a complete small segment. That segment's bytes lie on the heap, and **in the record of its extent in RocksDB**.
The sealer later copies its blocks into a file without decoding them. A commit of 5,000 postings in 24 months thus gives RocksDB 24 keys.

Only the last option was built.

| Option | Verdict |
|---|---|
| Let the write-behind buffer gather 64 MB, and write its runs as files | Every flush drains the buffer, and a read searches all its batches. Parallel connections commit out of order, so each cut leaves holes in the files. |
| Append each run to a growing file | It writes a row once less. But each batch needs a sync of 24 files, or RocksDB's flush must wait for them, and its listener cannot fail a flush. |
| Keep runs unencoded until their seal | Three times the memory, so files of a third of the size. |
| Inline segments | The record is part of the commit's batch, so a crash needs no new rule. Overlays, deletion markers, cuts and views treat them like any extent. |

| Question | Answer |
|---|---|
| When is a file written? | When a chain of runs fills one, or the inline segments take three quarters of their memory: then the largest chain goes. The newest runs of a range are left, since a slower connection can still fill their gaps. |
| What if the sealer falls behind? | Runs take the memtable again, and are sealed by the earlier path. The same holds while open views pin twice that memory. |
| What if a load pauses, and its range is sealed to the end? | A run may cut an extent where its segment has no entry. |
| How is a copied file verified? | An inline segment is decoded and compared with its input when it is built. The content checksum became a sum, so that a file's follows from its parts. |

The set of extents now changes with each commit, and has up to 25,000 members. A change therefore copies references, and touches only the changed extents.
A lookup of many keys used to start again after any change, which could have gone on for ever. It now repeats only the keys whose extent has changed.

## Measured

CPU is that of the whole node while postings load. The loader sends 5,000 rows per `COPY` on four connections per site:

```sh
muro bench steady --ids scattered --customers C --accounts A --history-rows R --document-bytes 0 --load-connections 4 --rate 100 --no-audits
```

| Three sites of one core, 6 million postings, with a directory entry per row | Before | Inline segments |
|---|---|---|
| CPU until the load ends; 10 s later | 344 s; 366 s | 353 s; 365 s |
| Segments by then | 64 MB | 230 MB, which is all |
| CPU until all were sealed | 410 s | |
| Written; the disks' peak | 7.0 GB; 3.1 GB | 4.8 GB; 2.0 GB |

**I had expected the CPU to halve.** The encoding only moved from the sealer to the writer, the directory entries still took the memtables, and a fifth of each node was its compiler.
The rest of the gain needed [loads without those entries](whole-slices.md), which were not measured without inline segments.

| One node | µs per row | Rows/s | Written per row |
|---|---|---|---|
| Three cores, 12 million postings, with directory entries | 22 | 108,000 | 247 bytes |
| The same without them | 8.7 | 330,000 | 103 bytes |
| Two cores, a real region of 48.8 million, beside a build | 8.7 | 210,000 | 129 bytes, with the accounts |

The region takes 640 MB in 217 files, or 13 bytes a posting, and the node's directory peaked at 1.4 GB.
Its profile has sessions at 41%, the store's writer at 20%, the node loop at 15%, the collector at 11%, the sealer at 4% and RocksDB's threads at 2%.
The writer spent 1.0 µs on encoding and verifying.
Repeating the cells that a row shares with its predecessor, instead of parsing them again, made that 0.7 µs.

From that profile I computed 14 µs for three copies. **Three sites of one core measured 24 µs, and then 20; the target of 10 is missed.** They loaded 18 million postings at a load average of 70, and the first 60 s are not counted.
Between the two runs, each run's own seeks in RocksDB were removed: one before it was encoded, and one when it was sealed. They had taken 10% of a node, and 9 to 15% on 41 sites.
The store now remembers for a second that the rest of a loaded range is empty. Those loads wrote 7.4 GB for 0.9 GB of stores, and the directories peaked at 1.9 GB, logs included.

**Three bytes written per byte stored are out of reach for narrow rows.** The log alone writes a row's 75 bytes, six times what its segment keeps. That would need a compressed log.

### A scan that followed the load

The region's load fell from 150,000 to 45,000 rows/s after 50 s, and RocksDB's seeks took 60% of the node, on its loop. I first took them for the checks of foreign keys.
They were the statistics' scan of the table. Each loaded row is newer than its snapshot, and cost it a seek in the history. So the scan never overtook the load, and never ended.
A read on the loop now leaves to a view after 16 such seeks, and the view steps through the history with one iterator. The load then kept its rate to the end.

### Seeks across deletions

On 41 sites, a few followers slowed two regions each to 15,000 rows/s, and their seeks stepped over deletions: those of a rewrite that had moved 8.6 million rows, and probably one range deletion per seal.
A seal of runs alone now deletes nothing, and the check of a range gives up after 4,096 deleted entries. Neither change has been measured.

## Documents

Slices had ended the [ingestion](loading-sorted-files.md) of wide rows: a commit of 7 MB has 24 runs of 290 KB, and a table file needs 1.5 MB.

| Option | Verdict |
|---|---|
| Inline segments | Their 100 MB would hold five runs of each month and region. Files of 1 MB result, with holes that later commits cut. |
| Memtables, and seals close behind the load | Level 0 is compacted at 320 MB, before most of its rows can be sealed. |
| One file per commit | It is written only once, but a dropped month would free nothing until all files were rewritten. |
| A small file per run, which a seal copies like an inline segment | Chosen. It costs a sync per run. A document's address became relative to its block, so the copy decodes nothing. |

One node on three cores loaded 450,000 postings of 2.8 KB, or 1.3 GB, which it stores in 0.98 GB:

| | Before | Run files, two runs |
|---|---|---|
| Written, of which by RocksDB | 6.1 GB; 3.6 GB | 3.4 GB; 0.04 GB |
| The directory's peak | 2.2 GB | 1.3 and 1.6 GB |
| CPU until all were sealed | 88 s | 78 and 79 s |
| The load's end; all sealed, in steps of 10 s | 18 s; 48 s | 29 and 26 s; 10 s later |

So the client waits longer. The store's writer now compresses each document, for about 11 µs, which the sealer did after the load. Creating a Zstandard context for each read of a document
had cost as much again; contexts are now pooled.

## Global indexes

On 41 sites, customers still took about 75 s, and accounts ended after 210 s. The median node used half a core, and only the leaders of the global indexes were full, with their loops at 0.7 to 0.8.
Such a leader holds about 120 prepared commits of scattered keys, and searched each of them for every requested key.

Three sites of one core with 40 connections each showed that search: it took 25% of all CPU, and the loops 41%. From eight such commits on, a leader now counts their keys' hash codes in one table, and searches only for keys that it has.
The search then took 4%, and the loops 21%. **The load was no faster,** at about 6,000 accounts/s against 32,000 on four connections each. The collector took 37%, probably for the rows of the open `COPY`s, of which a site of the real load has three.
The change has not run on 41 sites.

## What remains

- A global index has at most six groups during a load. With more, a commit has under 512 keys in each, and escapes the pauses that the first splits [need](bulk-loading.md).
  That could not be tried on four cores. On three sites an account costs 76 µs, in a flat profile.
- Saturated nodes flushed their memtables every second, so level 0 filled with small files. Probably their applying lagged by over eight log segments, so that each flush left `LogRetention` asking for the next.
- Runs are encoded on one thread. Several would raise the rate of wide loads.
- The first second of a load, and a load in random key order, take the memtables.
