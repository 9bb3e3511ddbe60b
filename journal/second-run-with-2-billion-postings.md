# The second run with 2 billion postings

## Question

Does the hot site serve `payday` on `full` for ten minutes, beside the audits and with all defaults, and where does the time go? [c18afc5e missed 38%](two-billion-postings.md) of its home transfers there.
Since then, reads, commits, the history's storage and the allocator's balancing of disks have changed, and [`deep` misses nothing](deep-payday.md).

One machine cannot answer this. It holds three of the 41 regions, so it shows none of these:

- The hints of 30 million accounts, which take memory from each node's rows.
- A load in which 41 sites share the global indexes, on disks that are over half full. That caused 321 moves.
- Audits of 2 billion postings, and 40 partners for each site's commits.
- A standby that takes over the hot site beside its own region and the audits.

The smallest cluster has a machine per site, as in the first run: six cores, or eight for the hot site, its nearest sites and the head office. One further machine checks the generators' records.

## Result

**Yes. No operation of 25.7 million was missed, every answer was right, and the hot site's home reads and pipelined home transfers met their targets.** Its interactive transfers, and its operations on other regions, did not.
The load was no faster than before and needed an operator, the standby did not carry the peak, and a run with mixed forms of reads fell behind.

This is 9e4a611e with 12 million customers, 30 million accounts and 2 billion postings, without documents. A virtual machine per site ran two nodes of two pinned cores and 4 GiB, with 24 GB of disk, and the generator and emulator on other cores.
The machines' speeds differed by up to 1.4x, and the hot site `r02` had the fastest of those with eight cores; its steal was 0.28%. Each figure is from one run. The cluster took 54 minutes and 237 core-hours.

```sh
muro bench payday --profile full --ids scattered --seed 6127 --hot-site r02 --load-connections 4 --no-probe \
  --seconds 756 --min-warm-up-seconds 60 --audit-repeats 2 --dir D/HOST --site SITE --records run1
```

The peak lasted 600 s, and began under four minutes after the load. No profiler was attached during that traffic; a sampler read `/proc` and `/metrics` every 5 s. The generators' clocks were known within 17 ms, so the check would not show a shorter staleness between sites.
The first run had another seed, other machines and three connections per site for its load.

## Time and limit

Latencies are the median and p99 in ms above the network baseline.

| | Measured | c18afc5e | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|---|
| Load | 1,328 s | 1,284 s | 13 s | 100 | A site receives two copies of 0.8 GB, the stored size, at 1 Gbit/s. |
| Hot site at the peak: home read | 0.1; **0.9** | 294; missed | 0.06 | 2; 15 | A single client's read in the first run, without other load |
| Home transfer; interactive | 2.1; **6.2**, and 3.4; 9.4 | 5,400; missed | 20 in all | 1.1; 1.3, and 1.2; 1.5 | One round trip to the nearest site |
| Remote read | 0.8; 7.5 | | 38 in all | 1.0; 1.2 | The median round trip |
| Cross-region transfer; interactive | 2.4; 18, and 4.9; 28 | | 59 and 134 in all | 1.0; 1.3, and 1.0; 1.2 | The median baseline |
| Median other site: home read | 0.2; 1.5 | 0.3; 9.5 | 0.06 | 3; 25 | |
| Home transfer there | 2.2; 7.9 | 3.5; 28 | 21 in all | 1.1; 1.4 | |
| Five audits, idle | 0.6 to 3.1 s | 2.4 to 4.8 s | About 0.3 s | 2 to 10 | Three round trips of 80 ms, and a month's rows at 50 million a second and core |
| Their medians beside the tellers | 0.8 to 4.0 s | 12 to 35 s | | 3 to 13 | |
| Rebuilding a wiped node, without traffic | 39 s for 1.6 GB; ready after 54 s | 118 s for 5 GB | 13 s | 3 | 1 Gbit/s. The process's start is included. |

| Audit | Idle | Median of about 60 | Slowest | First, in the warm-up | Predicted, as a mean | Wide-area MB |
|---|---|---|---|---|---|---|
| Totals by segment | 0.59 s | 0.75 s | 3.6 s | 19 s | 0.36 s | 0.02 |
| High-risk counterparties | 0.72 s | 0.96 s | 1.4 s | 4.8 s | 0.83 s | 0.4 |
| Dormant accounts | 2.0 s | 2.8 s | 6.7 s | 14 s | 0.55 s | 0.02 |
| Flows between regions | 2.5 s | 4.0 s | 5.3 s | 20 s | 0.98 s | 239 |
| Skewed join | 3.1 s | 3.3 s | 9.7 s | 7.1 s | 0.82 s | 410 |
| Trial balance, 151 times | 0.15 s | 0.32 s | 3.1 s | 7.4 s | 0.17 s | 0.005 |

The gateway restarted a query 124 times in 13 minutes because a node was "too slow for its part", and twice in one execution of the skewed join on the idle cluster. The audits sent 74 GB, and the tellers 5.5 GB.

## Phases

| Phase, by site | Half had finished | 90% | The last | Why the last ones were last |
|---|---|---|---|---|
| Customers | 73 s | 79 s | 83 s | Waiting for others. 148 of the 164 connections were in a commit, and only three nodes were over 70% busy: `r09-2`, `r17-2` and `hq-1`. |
| Accounts | 187 s | 192 s | 192 s | The same, with 100 in a commit and 32 waiting for locks. The first site finished after 98 s. |
| Postings | 919 s | 1,245 s | 1,325 s | All stood still for 275 s, and then a slow follower throttled `r01`, `r02` and `r18`; see [below](#the-load). |
| Idle audits; reading the final state | | | 20 s; 71 s | Not measured by site |
| Home read p99 of the other sites | 1.5 ms | 5.6 ms | 18 ms | The hypervisor: `r17` and `r38` lost 26 and 31% of their cores, and the median node 1%. 28 of the 40 sites met the 2 ms. |
| Their home transfers' p99, above the baseline | 7.9 ms | 21 ms | 71 ms | The same two sites |
| Their cross-region transfers' p99 | 20 ms | 25 ms | 56 ms | The same. Those two are 5% of every site's partners, so they probably decide all sites' p99 of remote operations, the hot site's too. |

## Computing, sending, on disk and waiting

These are percent of the nodes' 164 cores, until 90% of the sites had finished. Sending in user space and in system calls is in the loops' time.

| Phase | Computing | Network interrupts | Waiting for the disk | Steal | Idle or polling | The largest shares of the computing |
|---|---|---|---|---|---|---|
| Customers, 79 s | 29 | 1.6 | 0.3 | 3.2 | 64 | Compilers 55, node loops 18 |
| Accounts, 112 s | 35 | 2.3 | 0.6 | 4.8 | 54 | Node loops 39, compilers 14, `COPY` 11, compaction 11 |
| Postings, 1,053 s | 38 | 1.6 | 0.3 | 2.6 | 56 | Node loops 22, store writers 22, `COPY` 18, collectors 10, sealing 7, compaction 7 |
| The peak, 596 s | 29 | 2.6 | 0.5 | 2.8 | 62, of which 27 is polling | Audits 40, node loops 27, sessions 9, logs 4 |

| Node at the peak | Busy cores | By thread |
|---|---|---|
| `r02-2`, the hot region's leader | 1.38 | Sessions 0.61, node loop 0.56, compaction 0.06, store writer 0.04. No class had over 0.2 threads waiting for a core. |
| `r02-1`, its mirror | 1.01 | Sessions 0.57, node loop 0.34. The site spends 117 µs per operation. |
| `hq-2`, the standby | 1.32 | Node loop 0.41, audits 0.38 |
| `r03-1`, to which the allocator moved | 1.12 | Background work 0.67 |
| The median node; the 90th percentile | 0.54; 0.76 | |

| The load | 9e4a611e | c18afc5e |
|---|---|---|
| CPU per row, over all copies | 38 µs | |
| Stored, over all copies | 102 GB; a posting takes 14.5 bytes per copy | 400 GB |
| The disks' peak, with logs and hints | 141 GB; the fullest disk had 16.3 of 23.4 GiB free | Exhausted 35 times |
| Written, as `/proc/PID/io` [overstates it](deep-payday.md) | 1,029 GB | 5,850 GB, with three runs |
| Sent | 447 GB | 1,022 GB, with three runs |
| Moved by the allocator | 1.9 GB, and nothing during payday | 240 GB |

## The load

**The first load's layout lost a race.** `r01` reached the postings about 90 s before the median site. Its first `COPY` requests waited, and the rewrite that slices the empty table began only 36 s later. Meanwhile the other connections of `r01`, `r02` and `r04`
loaded 8.6 million rows unsliced. The rewrite had to copy those, which took 94 s, and delete the old entries, which took 168 s. Every `COPY` of every site waited for it. defa2030 lets one load decide while the others wait.

**Followers of several regions slowed down for good.** Sites loaded 50,000 to 200,000 postings a second, but `r01` and `r02` fell to 14,000, because their common follower `hq-1` was behind. At first it applied the rewrite's deletions, with a read of RocksDB for each.
I expected it to recover once the head office had loaded its own region, and lost five minutes waiting for that. It stayed full:

| Share of `hq-1`'s samples | Where |
|---|---|
| 21% | `RunIngester.isEmpty`, a seek for each loaded run |
| 19% | The segment scheduler, mostly in iterators |
| 17% | Compaction |
| 14% | The version collector, with a read for each version |
| 11% | The pool of moves, mostly in iterators and size estimates |

So seeks probably crossed the deletions that sealing leaves. `r10-1` had no rewrite's deletions and spent 9% in the same seek, and `r09-1` and `r28-1` were full with the same threads. 05d0f37b and 15ef5294 address this; neither they nor defa2030 have run at this size.

**I moved three copies by hand** with `muro.move_group`, and then resumed the allocator: those of `r01` and `r02` off `hq-1`, and that of `r18` off `r10`. The first two took 20 s, after which `r02` loaded 200,000 rows a second.
At their earlier rates, those two regions would have needed about 26 more minutes. The hot region's standby was therefore my choice, `hq-2`. The allocator does not move a copy that throttles a load.

While the accounts were loaded, 0.7 requests a second got 57P03 and as many 40003, without a fault. The loader repeated them. The cause is not known; the allocator was splitting and moving the indexes' groups.

## The hard cases

These runs followed on the same cluster, in this order, each with 15 s of warm-up and 120 s of measurement. Every answer was right.

| Case | Result |
|---|---|
| **`outage`: the hot site paused for 40 s** | **6.5% missed**, with 5,500 operations at other sites, the standby's own included. The election took 1 s and the clients had moved after 2 s. `hq` answered 22,000 to 25,000/s for 10 s, and then 9,000 to 18,000. |
| Its cause | Within 15 s of the backlog, `hq-2`'s limit for resident spans fell from 681 MiB to its minimum of 327. Its node loop then took 0.75 cores, and reads queued in the pool. The hints take 473 MiB of each node. See [warm nodes](warm-nodes.md#the-full-bank). |
| The return | Clients came back after 15 s, and were served without delay after 37 s. `r02-2`'s limit fell from 687 MiB to the minimum too, **and stayed there for the next four minutes**, of which over two had no traffic. |
| **`payday --read-form mixed`** | **5.0% missed.** The hot site fell behind at about 15,000/s. `r02-2` was full; in a profile of 10 s, loading tails took 21% of its session loop. On the mirror, 1,415 blocks a second took the round to all leaders, of about 3,000. At the median other site, a home read's p99 was 3.8 ms. |
| What that run does not show | It began with the small limit that the outage had left. So it does not separate the cost of blocks and literals from the lack of memory, and needs repeating on a settled cluster. |
| A split of `products`, which had 41 copies | The new group had no leader for 0.3 s, and [18 statements got 57P03](bugs/split-of-many-copies-gets-57p03.md) before the fault. |
| `muro.show_headroom()` for `r02` | 4,000/s at even load, which is wrong by over five times, and 49,900/s at the peak. At the peak, `plan_capacity` predicted utilizations of 0.68 and 0.53 against the measured 0.69 and 0.51, and said rightly that the standby would not fit. |
| Needless moves | At the ramp, a quiet region's group was split, and merged again 16 s later. |
| Memory | Over half of the nodes exceeded 3.25 GiB in the first minute of traffic, by up to 250 MiB. `hq-2` reached 3,608 MiB in the outage. |

## What remains, largest first

1. A backlog takes the memory that would serve it, and the limit does not recover. That decided the outage, and perhaps the mixed reads.
2. The load. The nodes were idle for over half of it. Customers and accounts alone take 192 s, where the target for everything is 240 s.
3. Three audits take 2 to 3 s on an idle cluster, and the model predicts 0.6 to 1 s.
4. The p99 of remote operations, which needs a run on machines without steal to separate the engine's share.
