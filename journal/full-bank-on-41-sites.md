# The full bank on 41 sites

## Question

Does `payday` on `full` miss at most 0.01% for ten minutes, with all defaults and the audits running? At 6f7f409a it missed 4.7 and 11.4% in two minutes. `region` now misses nothing on one machine,
but it has five of the 41 regions and a quarter of their history. Only the whole bank shows the hints of 30 million accounts, the nodes' memory, audits of 200 million rows and 40 partners per site.

The smallest cluster for this has a machine per site: six cores, or eight for the hot site, its nearest sites and the head office. Each later run had the question in its row.
Runs 2 to 4 shared one loaded cluster, with a restart between them, so the hot region's history grew. They had a profiler attached for seconds, and logged their resident spans.

| Run | Build, and the question | Result | Steal at the hot site |
|---|---|---|---|
| 1 | 0c2ac4b6 | **7.7% missed.** The hot site answered 13,000 to 15,000 of 20,400 operations/s, and missed 15.7%. The others missed nothing. 25 of 82 nodes exceeded 3.25 GiB, by up to 398 MiB. | 11% |
| 2 | Does more memory for spans suffice, with prefix filters? | No: 10,600 to 17,800/s. Stopped after six minutes, unchecked. | 0 to 7% |
| 3 | 9deb7de9: does it pass once only real disk waits count? Its nodes aimed at 3,520 MiB. | **4.3% missed,** at 12,700 to 29,000/s. For 10 s, a CPU test of mine also ran on the hot machine. | 0.8% |
| 4 | Do sibling scans and packed changes leave a margin, at 3,210 MiB? Four minutes. | The hot site missed 0.8%, all in the first 50 s of its peak, and then kept up on 1.85 cores. Unchecked. | 0.4% |
| 5 | 3b3d3668, on a new cluster: does it pass with huge pages, earlier absence filters and real-time loops? And `outage`? | **0.25% missed,** and 19% in the outage. [The earlier measurements](measurements-before-0.6.0.md#payday-on-41-sites) have the figures. | 0.03% |

Every answer of runs 1, 3 and 5 was right. The raw files of run 1 are lost.

## A region does not fit

| In MiB | After the load | After ten minutes of payday |
|---|---|---|
| Accounts; customers | 118; 49 | 132; 51 |
| The postings' index | 264 | About 430 (computed) |
| Postings | About 800 | About 1,200 |

The hints take another 474 MiB of each node, so in run 1 resident spans were at their minimum of 240 MB. Its accounts grew to 208 MB, and I first blamed their version chains. They grew by only 14 MiB in all later runs, so chains are not trimmed in the cache.

Only the leader has the region's files. It serves its own sessions' misses and the mirror's, so it needed two cores while the mirror's node used 1.2.

## Changes

| Change | Evidence | Its own gain |
|---|---|---|
| A soft heap limit of 70% | The leader's live heap was 240 MiB of 1,638. | Spans got 550 to 690 MiB instead of 229. It also [costs collections](collection-frequency.md), so it applies only as far as hints need the memory. |
| That limit rises only if young cycles run 80% of the time | At 50%, run 4's leader gave 280 MiB to a collector that took 5% of its CPU. | Not timed |
| Bloom filters of 12-byte prefixes | A seek read a block of every file in level 0. | Eight rows, seven such files: forward 59 to 87 µs before and 48 to 55 after; in reverse 65 to 80, and 42 to 48 |
| Only real disk waits make a store cold | See the next section. | The pool of reads fell from 13 to 4% of the leader's samples between runs 2 and 3. |
| A mirror queues a miss once | It counted two misses per call. | One per call |
| Sibling scans | The index and the rows each missed, and competed for memory. | Neither node keeps the index resident any more. RocksDB and the C library stayed at 23% of the leader, but with less memory and more history. |
| A block's pending changes share an array | 900,000 of them were 2.7 million of the heap's 4 million objects. | Old collections fell from 5.9 and 7.6% of the leader's samples to 2.3%, in single profiles. |
| Huge pages for the C heap | A flat profile of cache misses | The forward scan took 44 to 47 µs before, and 34 to 42 after. |
| An absence filter is built after a quarter of the misses | In run 3 its scan took 8% of the leader just after the ramp. | Not timed |

The prefix filters made an iterator without `total_order_seek` skip files. The ingestion of sorted runs, written at the same time, had one, and could have lost rows in a crash. It was fixed within the hour.

### The store stayed cold

The machines' kernel reclaims idle pages, so 3% of the leader's files had left the page cache, and it read the disk 150 times a second. `DiskWaitMeter` took every read above 100 µs for a wait, provided that any read had reached the disk.
On a saturated node three preempted reads sufficed for 2 s of the cold path. There a read that misses the block cache fails on the session's thread twice and on the node loop once, before a pool makes it. That kept the node saturated.
It probably explains run 1 too, where RocksDB's reads were 45% of the leader's samples.

Now `getrusage` tells whether this very read reached the disk, and each other read earns 25 µs of waiting. The price is that the loops may wait for 25 ms in every 2 s instead of 6, and for a fifth of their time at the peak.

### What remains

Run 5 passed the ramp, but its leader averaged 1.9 cores. Both of its overloads had these two conditions, and I did not separate them.

| Condition | Evidence | Next step |
|---|---|---|
| Level 0 had 11 to 17 files, each of which a seek probes. | One compaction got 4.7 s of CPU in 59 s. | Memtables of 54 MiB and four files, outside loads. A seek with 41 MiB and three files took 35 µs instead of 45. |
| The heap had grown to 1,500 MiB and more, so spans were at their minimum of 327 MiB instead of 511. | ZGC exceeds its soft limit under a backlog, and returns pages after 120 s. | Take the hints off the node's memory, or bound the heap. |

The larger memtables were written, but neither run on a cluster nor merged. Their tests met a hang that also occurred without them: in each of 13 runs with 60 seeds, `LoadRecoveryTest` waited in RocksDB's `close`
for a flush that was never scheduled. The test had called `pauseBackgroundWork`, which no node does. It now waits for idle background threads instead, and passed runs of 100 and 150 seeds.
One run before those, on busy cores, was stopped after 280 s without a thread dump.

In the outage, the standby's leader had eight replicas and the head office's audits. Its spans fell to the same minimum. It was not profiled.

### Not taken

| Option | Reason |
|---|---|
| One `MultiGet` instead of the seek | 64 to 77 µs for the same eight rows; single lookups take 90 to 103. |
| Resident rows without their trailing columns | It would halve the postings (computed), but every reader would have to know about truncated values. |
| A mirror that holds the part that its leader lacks | Both now load from the first key. A third fewer seeks (computed); it needs spans in slices. |
| A resident set of 3,520 MiB | Run 3 had it. It breaks the limit of 3.25 GiB, and buys about 8% of the leader's CPU (estimate). |

In the microbenchmark a seek takes 45 µs, and on the saturated leader about 180. So I twice expected more from a change than it gave.
