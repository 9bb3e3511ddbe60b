# Payday on 41 sites

A machine with eight virtual cores per site: two nodes on two pinned cores each, and the generator and emulator on the other four.
All runs are single, with `--profile bank --ids scattered`. [Performance](../docs/reference/performance.md) has the current figures.

## Loading 24 million rows

| Attempt | Result |
|---|---|
| No moves during the load | 92,000 to 110,000 rows/s into one group. On seven sites, 34,000/s then collapsed that leader for all of 160 s. |
| Ranges move to the site that loads them | 4,000 rows/s, and 15 generators gave up on 57P03. Held commits were resent whole every 400 ms, so one split took 20 s and more. Seven sites had not shown this. |
| Regions placed by hand first | The same stall, without any move: 41 two-group commits met at the global indexes. So the moves were not the cause. |
| Held commits resend slowly, and a node spaces its large commits | 121 to 158 s, and every region at home before the first request. |
| Everything through head office | Abandoned at 13,000 accounts/s. The cause is not known; spreading less did not help. |

## The hot site

| State | Home read p50 / p99 | CPU per operation on its two nodes |
|---|---|---|
| 0.2.0 with ZGC, half the peak, one leader, seven sites | 5.3 / 232 ms, with the threaded generator | 321 µs |
| Direct reads and paced appends, half the peak, two leaders, seven sites | About 0.9 / 30 ms in most 5 s windows | 277 µs |
| Also point queries, the direct hop and a CPU per loop; the full peak | 1.0 / 50 ms in the best windows, seconds in the worst | About 170 µs |

Four cores allow 196 µs at 20,400 operations/s. The session loop is 85% busy and the node loop 70%, and the profile is flat: no method has 5%.
What is left is needed by the collector, the log, the store and compaction, so any burst or stolen time builds a queue that drains slowly.
The hypervisor took about half a core of the eight. A p99 of a few milliseconds needs about 120 µs.

Half of the home reads go to the site's other node, and half of the home transfers span both nodes' groups. One node with four cores and
one group per region would avoid both, but needs a node loop that can be sharded.

## Tried without gain

**Other collectors.** `steady --rate 164000`, so 4,000/s per site, with ten or eleven sites per collector; the median site's last full window.

| Collector | Home read p99 | CPU per operation |
|---|---|---|
| ZGC | 5.0 ms | 576 µs |
| Generational Shenandoah | 8.0 ms | 631 µs |
| Serial, 12 MiB young generation | 10 ms | 520 µs |
| Serial, 48 MiB | 9.3 ms | 533 µs |

I hoped that a young generation that fits the processor's cache would have short pauses. It saved a tenth of the CPU, and its pauses reached p99.

**Lower compile thresholds.** A node's first peak falls to half the rate for several seconds, after a ramp of 12 s. With C2's thresholds at a fifth, the
dip was no smaller, though that run also had the profiler attached. With the benchmark's full ramp of 30 s there is no such dip.

## Losing the hot site at the peak

The substitute answered 5,500 to 10,600 of 20,400 operations/s in the 30 s of the outage. Its code and caches are cold, a thousand clients connect at
once, and even a warm site has no slack. Not checked: the region's two halves have different followers, so one half may be led from a third site.
No answer was wrong. The first such run measured the test network instead, because the displaced clients still ran on the lost site's machine.

At 10,200/s the displaced customers also did not reach home latency, which 0.2.0 did in 6 s on seven sites. That fits a half that is led from a third site, since
several sites are equally near. The next run, at 17,000/s, had merges and a read p99 of 3 s. Check first whether a quiet period lets the allocator merge
a region's two halves.

## With mirrors, early compilation and real-time loops

| Commit | Load | Home read p99 | Home transfer p99 | CPU per operation at the hot site |
|---|---|---|---|---|
| 89c332bb | 121 s | 954, 391, 1,522 ms | 78, 88, 76 ms | About 170 µs |
| 0e7c299d | About 330 s; two leaders had the global indexes | 4.3 ms | 12 ms | 136 µs |
| dab51666 | 56 s | 6.7, 3.1, 4.7 ms | 16, 9.3, 25 ms | 129 to 134 µs; 161 µs during a compaction |

[The session thread's entry](session-thread-cost.md) has each change. Salaries seemed 4 to 7 ms slower than other transfers at p99. That was the
benchmark: their class included the interactive fifth.

**Unexplained stalls of 250 ms.** They decide the transfers' p99 in two of the last three runs, and came about 30 s apart. Remote reads stalled too and home
reads did not, so I suspect the path between machines, whose retransmission timeout is of that size. In the first run, no log sync of the hot site or
its nearest sites took over 0.1 s. The emulator's old generation stayed nearly empty. A packet capture should come next.

**A node spun for 7 s.** Just as the first traffic began, one of the 82 nodes used over a core in the kernel and answered nothing. RocksDB's growing clock
cache waits for its locks with `sched_yield`, which from a real-time thread never lets an ordinary holder run. That cause is inferred, not reproduced. The cache
now has its fixed, wait-free table, which has not run on 41 sites.

## The tail on one machine

With 7 × 2 nodes on one machine, p99 is [worse than that of 0.2.0](release-comparisons.md#against-020). Two guesses were needless moves, and
real-time loops that starve the generator. So the same command ran on the code of d8776dd5, alternately without and with `CAP_SYS_NICE` for the
nodes. The first run of each exceeded a 170 s timeout that was set too low, and left no output. That leaves two runs each, all with right answers.

| p99, ms above the baseline | Without real-time priority | With it |
|---|---|---|
| Home read, all sites | 54, 27 | 8.5, 20 |
| Home transfer, all sites | 58, 30 | 14, 35 |
| The worst window, which was the first 10 s in every run | 91, 42 | 52, 65 |
| The generator's own timer lag | 38, 20 | 2.5, 6.9 |
| Home read, hot site at the peak | 3.1, 3.2 | 1.9, 1.9 |
| Home transfer, hot site at the peak | 9.4, 9.3 | 5.6, 5.2 |
| Cross-region transfer, hot site at the peak; its p99.9 | 8.0, 8.8; 18, 15 | 5.6, 5.8; 124, 141 |

Neither guess holds: nothing moved, and reads are slower without that priority. The generator's own start may be part of the tail, but that is
not shown, and the p99.9 in the last row is unexplained. The next experiment is one generator build against both versions of the nodes.
