# Loads as sorted files

## Problem

A wide row was written 3.7 to 9.8 times: to the log, a memtable's flush and two or more compactions, and in a staged commit also as a
spill and as a chunk. The targets were a write amplification (WA) under 2.5, 60 MB/s per core, and `region` in 60 s. **Only the first was met, and
only for commits of up to 8 MiB.**

## Decision

The ingestion that this file describes was built, measured and removed. It made no load faster, and it could split a commit: after a crash, an export held 300 of a
commit's 310 rows, because only long runs were durable before the applied index. A forced recovery from such a snapshot would have kept them.

| Fix, not tried | Obstacle |
|---|---|
| Send no snapshot until the log's end at the restart is applied. | That end may be uncommitted, and its commit may need the follower that waits for the snapshot. |
| Sync the commit index before each ingestion, and send no snapshot below it. | The store's writer thread would have to wait for the Raft log. |
| A recovery deletes the versions above the copy's last commit timestamp. | Prepares resolve out of timestamp order, so an unapplied run can lie below it. |

The figures below include the ingestion.

## Options

Only the last was built. The others were rejected by argument.

| Option | WA, computed | Verdict |
|---|---|---|
| The gateway ships files, and the log holds their manifest | 1 | A value holds its timestamp, which is not known yet. Catch-up, wiped disks and moves would each need a second rule for files. Mirrors, hints and caches observe write batches, which it bypasses. |
| Blob files | 2 | They mix groups, and RocksDB collects them by age. A move would free nothing until all were rewritten. |
| A second memtable for loads | 2 | An automatic flush of the first would make an applied index durable without its rows. |
| The rows stay in the log, and each store ingests their sorted runs | 2 | Chosen. No protocol changes, and the commit waits for a majority's log as before. |

## Why a run may be durable early

An ingested file is durable at once, while the applied index is still in a memtable. After a crash the store thus has rows of an entry that it
has not applied. That is harmless:

- The entry is committed and durable in this node's log, since only such entries are applied. The replay writes the same versions without reading them.
- RocksDB flushes before it ingests over a memtable's keys or range deletions. So no earlier entry that wrote those keys is replayed.
- A delta of a cleared row deletes the absent key, so the previous rule covers it. At first it wrote nothing, and its replay over a later run failed an invariant.
- The versions are above every timestamp that the replica serves until then.

One gap remained: a snapshot that is sent between the restart and the replay has those rows.

## What failed on the way

| Observation | Cause | Change |
|---|---|---|
| Half of the ingested bytes were compacted again. | With any snapshot open, a file gets a sequence number, which RocksDB later erases by a rewrite. The allocator's key sampling held one. | Sampling reads without a snapshot. 5% are still rewritten. |
| 728 of 880 files landed in level 0. | No file is ingested below a running compaction, and that of level 0 covers all keys. | Runs go to the memtable while one is due. |
| A wide load stayed on the memtable path. | Its flushes made the next compaction due. | It waits for that compaction. |
| 6 of 18 GB were flushed, for a WA of 3.5. | Probably: a concurrent flush looked like a file in level 0, and the suspension that followed caused the next flush. | Three ingestions in a row must raise the count. 18 GB were not loaded again. |
| `region` loaded history at 5,000 rows/s per site for most of the time. | Back-pressure began at 24 files in level 0. Each compaction still rewrote 650 MB. | It begins at 128. |
| With documents apart, the loader's 8 MiB commits were staged, and wrote 38 GB of table files for 3.3 GB. | Spills and chunks passed through the memtables. | Long spilled values go to a file. The loader commits 7 MiB. Overlapping staged loads were not measured again. |

## Measured

43de9884 and 41e813ef ran side by side, twice, as single pinned nodes on a 32-core virtual machine with a load average of 60 to 80 and 3 to 9% steal.
The builds also differ in unrelated changes, and the gain of each change alone was not measured.

| Load | Before | After |
|---|---|---|
| 2.07 GB of wide rows over four connections, one core | 72 and 66 s; WA 2.8 | **74 and 74 s**; WA 2.2 |
| One `COPY` of 572 MB of wide rows, two cores | 33 and 34 s; WA 6.7 and 7.7 | 31 and 36 s; WA 5.6 and 5.4 |
| One `COPY` of 2 million narrow rows | 19 and 20 s | 16 and 17 s |
| 1 million with a foreign key and a random unique key | 39 and 48 s | 38 and 35 s |
| `pgbench -i -s 10`: rows | 9.3 and 10.2 s | 5.5 and 7.0 s |
| Its primary keys | 20.2 and 16.8 s | 9.3 and 10.3 s |

For `pgbench`, hidden keys are now consecutive within a batch, and a backfill leaves unique keys to its commits, of which four overlap.

Cutting files at key spaces has a price: 800 tables of one row and two indexes have 1,606 files, whose compaction took 5.1 s and 1.5 s of CPU.
So the interval of full compactions also grows with the number of files.

## What is left

A wide load's profile is flat: compilers 28%, parsing and encoding 22%, writing files 14%, the collector 13%, the node loop 12% and the log 4%.
Each byte is copied about twenty times, and separate documents add a key per row. Ingesting alone runs at 567 MB/s per core.

`region` took 223 s through head office before, and 216 and 314 s through all sites after, unpinned at load averages of 63, 80 and 135. Its nodes used
1,380 to 1,450 s of CPU in each run, so twenty cores would need 70 s. In the second, compaction took 21% and compilers 21%. Two nodes
held a copy of nearly every group and wrote two thirds of all bytes, so the followers of a load should be spread too.

A staged commit still writes each row four times at its gateway, and needs three times its size there until it ends.
