# The cost of a load

The targets were `region` in 60 s, and wide rows at 60 MB/s per core with a write amplification (WA) under 2.5. **WA is met in commits of up to 8 MiB. `region` takes 65 to 72 s, and wide rows load at 54 MB/s.**
Every figure is one run on a shared 32-core virtual machine. Profiles are from async-profiler, and include native threads.

## Narrow rows

Five nodes on three cores loaded 3 million rows of the bank in 133 s and 347 s of CPU.

| Work | Share |
|---|---|
| Node loops | 28%, of which lookups of new unique keys 4 points and foreign key reads 1 |
| Compilers | 19% |
| Compaction | 17%. The busiest node rewrote its store after every eighth flush. |
| Sessions, statistics and hints | 12% |
| Memtables and flushes | 9% |

So the guess that foreign key checks limit a load was wrong, and sorted checks were not built.

**Roofline.** In `region`, two central sites are the nearest neighbors of all others, and their first nodes follow every group. Each applies 25 million keys.
One used 430 s of CPU: 112 on its loop, 83 in compaction, 51 in the compiler and 58 for memtables and flushes. Its loop alone exceeds the target, while most
other nodes used a third of their cores. Without the global indexes it has 16 million keys, or about 70 s of its loop. Dividing the regions' followers
over both nodes would halve that, but would put a follower beside each hot leader.

| Observation | Change |
|---|---|
| Each compaction of level 0 rewrites all of a scattered index. | During a load it starts at 32 files instead of 8. |
| The check of new keys read a view, which has no filter of a key space. | It asks the store. |
| Once level 0 had 128 files, every group was throttled to 1 MB/s for 80 s, and the load took 303 s. Compaction got 38 s of CPU in 117 s, while the idle pollers spun. | No polling during a load. The limit is 256 files or 2.5 GiB. |
| Foreign key reads made the standby scan the parent tables, for up to 27 s of CPU. | It ignores them during a load. |
| After the load, a compaction of 21 s of CPU took 137 s. Each delta at that follower probed over 60 files, and tellers timed out until it ended. | Compaction leaves idle priority at 16 files above its trigger. |
| The two central nodes also followed all index groups. | Those take the nodes with the fewest copies. |

With the first four changes, `region` loaded in 105 s instead of 141 s (twice). Their separate gains were not measured. The last two were not measured on `region`.

On an idle and faster machine, it took 73 s. With the first copies [below](#wide-rows) removed it took 76 s, and with the others and unrelated changes 65 and 72 s.
Customers took 14 s of the 65, accounts 31 s and history 17 s. For the first 25 s no node was saturated: each site's four connections wait for their commits, and for the moves.
After that, the head office's first node was, with compaction at a fifth of its two cores. The load's compactions were still running 40 s after it in the first run.

On 41 sites with 210 nodes, `full` loaded 130,000 customers/s and 60,000 accounts/s. Each commit of accounts spans 13 groups, and some index groups had copies on saturated nodes of one core.
Placement during a load does not yet weigh a node's cores.

## Wide rows

A row passes through the log, a flush and at least one compaction, so WA cannot fall below 3 without [ingestion](loading-sorted-files.md).
In a steady load on one core, sessions took 17%, the node loop 16%, the collector 15%, compaction 14%, memtables and flushes 12%, key sampling 11% and the compiler 7%.

| Attempt | Result |
|---|---|
| The options of a narrow load | 21 MB/s and WA 5.8 at 15 GB. Each compaction of level 0 rewrote up to 2.6 GB of the next level, which was allowed 1.3 GB. |
| One compression for all levels during a load, so that files move down without a rewrite | RocksJava cannot change that option at run time. |
| The next level keeps its usual size; key sampling reuses the ends of a range | Level 0 still went first, for its file count, so one compaction rewrote 4.2 GB. WA 5.1 at 5.6 GB. |
| Level 0 is compacted only for its size | The next level drains, but a compaction still reached 3.5 GB, and the disk 1.7 times the rows. WA 4.5 at 5.5 GB. |

The last two ran at 19 and 20 MB/s, at load averages of 20 to 130. Before them, four connections had loaded 2.9 GB at 31 MB/s.

With ingestion, an allocation profile showed 19 copies of each byte on the heap, and the collector ran without a pause. These are loads of 3.5 GB on one core of a busy machine:

| Change | Effect |
|---|---|
| Ingestion | From 38 to 42 MB/s, side by side |
| An encoder references large content until it knows its result's size. Packed writes share the array from which they are decoded, and inserts are marked beside it. | 11 copies, by count; 45 MB/s |
| Objects are promoted after four collections instead of one. | No gain side by side; dropped |
| `COPY` read its socket 4 KiB at a time. | From 3.4% of the node to 1.6% |
| A large batch skips the row cache in key spaces without cached reads. | From 3% to under 2% |
| The log writes a payload without copying it. | 10 copies; not timed |

Then 18.4 GB loaded in 344 s, or at 54 MB/s, and at 62 MB/s once the code was compiled. WA was 2.2, and the disk peaked at 1.11 times the rows.

**Roofline.** Ten copies at about 5 GB/s, two writes to the page cache and one table file at 567 MB/s allow about 200 MB/s. The rest is per row, of which each has three keys and about 35 objects.
In a profile during a compaction, that took 26%, sessions 20%, the collector 20%, the store's writer 14% and the loop 10%. An ingestion also copies the list of files, which took 5% at 2,000 files.

## Restart

A node with 3 GB served 25 s after SIGKILL, of which 14 s preceded its first log line. It was populating its heap and its row cache, which does not depend on its data.
It now does so after it serves. A node with 5.5 GB then served after 20 s while another process used its core, and after 34 s at a load average of 130. The target is 15 s.

On one core, the compilers then took 55% of a start, for code that runs once. Times until an empty node accepted clients, side by side:

| At idle priority during the start | Time, s; without it |
|---|---|
| Both compilers | 20; 11 |
| The optimizing compiler (chosen) | 9.3 and 10.3; 12.1 and 12.6 |

With 18.4 GB, `cluster start` then served after 21.6, 15.7 and 12.2 s on a busy machine, of which the command itself took 2 s. Only the last had no traffic to replay.
Most of the rest is loading 10,000 classes. A class data archive was not tried.

At first, `cluster start` then returned before the warm-up, whose directory it watches and which did not exist yet.
