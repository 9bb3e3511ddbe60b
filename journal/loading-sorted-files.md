# Loads as sorted files

## Problem

A wide row was written 3.7 to 9.8 times: to the log, a memtable's flush and two or more compactions, and in a staged commit also as a
spill and as a chunk. The targets were a write amplification (WA) under 2.5, a disk peak of 1.25 times the rows, and 60 MB/s per core.
[The cost of a load](load-cost.md) has the speed.

## Decision

The rows stay in the log, and each store ingests a commit's largest sorted run behind an undo record. **That serves only commits of up to 8 MiB whose key range is empty.**

A first version (41e813ef) had no undo record, and was removed in 0bc4653d. It could split a commit: after a crash, an export held 300 of a
commit's 310 rows, because only long runs were durable before the applied index. A forced recovery from such a snapshot would have kept them.

| Fix | Verdict |
|---|---|
| Send no snapshot until the log's end at the restart is applied. | That end may be uncommitted, and its commit may need the follower that waits for the snapshot. |
| Sync the commit index before each ingestion, and send no snapshot below it. | The store's writer thread would have to wait for the Raft log. |
| A recovery deletes the versions above the copy's last commit timestamp. | Prepares resolve out of timestamp order, so an unapplied run can lie below it. |
| Ingest the whole batch, with its applied index. | Each commit needs a flush first, and leaves three small files in level 0. |
| Sync the run's range in RocksDB's log, and delete that record with the rest of the batch. | Chosen. It costs one sync, and no layer above the store changes. |

The undo clears a range, so it is right only if that range is empty in every prefix of the batches that a crash can leave. Three cases break that:

| Case | Guard |
|---|---|
| A memtable holds the deletion that emptied the range. | The memtables are flushed first. |
| A snapshot of another group is imported between the run's keys. | An import flushes the runs first. |
| The check for stored keys skips a file by its prefix filter. | It seeks in total order. This was a real bug: prefix filters were added at the same time, and no test combined the two. |

If RocksDB's log is damaged and the node also crashes, a record can be lost. The run then stays until the replay writes it again, as in the first version.

Both builds loaded 3.5 GB side by side, on one core each of a busy 32-core virtual machine, once:

| | Memtables | Ingestion |
|---|---|---|
| MB/s | 38 | 42 |
| WA | 4.5 | 2.3 |
| Disk peak, by the rows | 1.75 | 1.10 |

A run of 1 MiB was too small. Restoring 5.1 GB in such commits, in random order, took 225 s instead of 112 s. Probably the smaller commits took the memtable, their compaction
left files that covered the gaps, and later runs then landed in level 0. The minimum is now 1.5 MiB, and a file that misses the last level starts a backoff.
The store alone then wrote 2.5 GB at 120 MB/s as follows, once each:

| Commits | CPU, s: memtables; ingestion | WA without the log |
|---|---|---|
| 4 MiB, random order | 21.6; 14.0 | 3.0; 1.03 |
| 2 MiB, random order | 21.0; 15.1 | 3.7; 1.04 |
| 2 MiB, ascending | 20.9; 18.2, and a fifth slower than the offered rate | 2.8; 1.04 |

A second load of 18.4 GB, on a saturated machine, had a WA of 2.6 and a disk peak of 1.21. Near its end, runs took the memtables, and one compaction wrote 2.2 GB. By reading, the few commits that pass
during a long compaction of level 0 all miss, which raised the backoff and ended the back-pressure. They now do neither. A third load, on a less busy machine, had 2.2 and 1.02.

An open snapshot gives a file a sequence number, which RocksDB later erases by a rewrite. That hit 4% of the files of an 18 GB load, and up to 27% of a short one, during which statistics are read.

## Options

Only the last was built. The others were rejected by argument.

| Option | WA, computed | Verdict |
|---|---|---|
| The gateway ships files, and the log holds their manifest | 1 | A value holds its timestamp, which is not known yet. Catch-up, wiped disks and moves would each need a second rule for files. Mirrors, hints and caches observe write batches, which it bypasses. |
| Blob files | 2 | They mix groups, and RocksDB collects them by age. A move would free nothing until all were rewritten. |
| A second memtable for loads | 2 | An automatic flush of the first would make an applied index durable without its rows. |
| The rows stay in the log, and each store ingests their sorted runs | 2 | Chosen. No protocol changes, and the commit waits for a majority's log as before. |

## What failed in the first version

| Observation | Cause | Change |
|---|---|---|
| Half of the ingested bytes were compacted again. | With any snapshot open, a file gets a sequence number, which RocksDB later erases by a rewrite. The allocator's key sampling held one. | Sampling reads without a snapshot. 5% are still rewritten. |
| 728 of 880 files landed in level 0. | No file is ingested below a running compaction, and that of level 0 covers all keys. | Runs go to the memtable while one is due. |
| A wide load stayed on the memtable path. | Its flushes made the next compaction due. | It waits for that compaction. |
| 6 of 18 GB were flushed, for a WA of 3.5. | Probably: a concurrent flush looked like a file in level 0, and the suspension that followed caused the next flush. | Three ingestions in a row must raise the count. 18 GB were not loaded again. |
| `region` loaded history at 5,000 rows/s per site for most of the time. | Back-pressure began at 24 files in level 0. Each compaction still rewrote 650 MB. | It begins at 128. |
| With documents apart, the loader's 8 MiB commits were staged, and wrote 38 GB of table files for 3.3 GB. | Spills and chunks passed through the memtables. | Long spilled values go to a file. The loader commits 7 MiB. Overlapping staged loads were not measured again. |

## Measured

These figures are of the first version. 43de9884 and 41e813ef ran side by side, twice, as single pinned nodes on a 32-core virtual machine with a load average of 60 to 80 and 3 to 9% steal.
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

`region` took 223 s through head office before, and 216 and 314 s through all sites after, unpinned at load averages of 63, 80 and 135. Its nodes used
1,380 to 1,450 s of CPU in each run, so twenty cores would need 70 s. In the second, compaction took 21% and compilers 21%. Two nodes
held a copy of nearly every group and wrote two thirds of all bytes, so the followers of a load should be spread too.

A staged commit still writes each row four times at its gateway, and needs three times its size there until it ends. Its chunks of 64 KiB are too small to ingest.

Narrow runs were not ingested again. Their index entries keep a compaction of level 0 running, below which no file fits.
