# A site's real share of the bank

## Question

Does a site of 24 small machines hold its share of 6 TB, and serve payday from it? A region is 146 GB with its 2,800-byte documents, and a site keeps three regions, or 18 GB on each node. The largest earlier run stored 0.13 TB in all.

One machine cannot answer this: it has neither 1.3 TB of disk nor 72 cores, and its nodes share one page cache. The smallest cluster has three sites of 24 one-core machines, a generator's machine for each, and for the last step a fourth site.

| Step | Target |
|---|---|
| Load | The links are 70% busy, and no disk is exhausted. |
| Payday at 20,400/s | At most 0.01% missed |
| A machine is destroyed, and a new one joins | The copies are rebuilt from many nodes within ten minutes, beside payday. The new one gets its share without a storm. |
| A region's clients shift to a site without a copy | Home latency within 60 s, after under 2% of the region's bytes have moved |

## Result

**Not yet. Every answer was right, but only the new machine's target was met, and the history had 60 of the 146 million postings.** The load needed an operator, filled seven disks with logs, and one-core machines answered under a quarter of the peak.
The full history would have taken 30 minutes at the measured rate, and four earlier attempts had used that time.

This is f0bf81068 with `muro node` on machines of one core, 4 GiB and 23.8 GiB of free disk. The network itself, not the emulator, gave each pair of sites 1 Gbit/s and 20 to 40 ms. Each figure is from one run, and the cluster took 65 minutes and 108 core-hours.
The machines' speeds differed by 2.4x. Their traffic passes a tunnel on the same core, and a saturated machine loses 12 to 23% to the hypervisor. A bare round trip in a site took 2.1 ms with a p99 of 4.4 ms when idle, and 2.9 and 36 ms at the peak.

```sh
muro bench payday --profile deep --ids scattered --seed 7301 --document-bytes 2800 --history-rows 60000000 --regions 3 --hot-site r01 \
  --no-probe --load-order range --load-connections 23 --seconds 120 --min-warm-up-seconds 90 --site SITE --records run1
```

| | Measured | Limit or target | How the limit is counted |
|---|---|---|---|
| Load of 63 GB a region | 1,362 s, with about 75 s in which I paused it | 505 s; 2.7 times | Each region crosses two links of its own, at 1 Gbit/s. |
| The history, while all nodes ran | 28,000 rows/s a site; links 64% busy | 70% | |
| Disks | 5.9 GiB on the median node. **Seven of 72 were exhausted**, by their logs. | None | |
| Payday at 20,400/s | 4,000 to 4,900/s answered at the hot site; **71% missed** in all | 0.01% | |
| 830/s at each site, during `shift` | 0.005% missed. Home read: median 6 ms, p99 357 ms. | Two bare hops: 4 to 5 ms | |
| Five audits, idle | 2.8 to 10.8 s, beside repairs | 5 s | |
| Rebuilding a copy of 2 GB | 2.6 to 9.8 minutes, beside the load and payday. Three of 22 were unfinished after 10 minutes. | 16 s; ten minutes for a node | 1 Gbit/s |
| A new machine | Got 4 copies within eight minutes, 3.2 GB of them as its share. Nothing moved for it during the peak. | No storm | |
| `shift` to a new site of 24 nodes | Reads' median fell from 44 ms to 10 ms after 65 s, and to 5 ms after 100 s. **Home latency was not reached in 125 s**, after 2.1% of the region's bytes. | 60 s; 2% | The region has 41% of its real bytes. |

I destroyed no machine, since the seven with full disks had already ended. The rebuilds are theirs. Each had three large groups, so three nodes received its data, each from one sender.

## Where the time goes

| Phase | Sites finished after | Why the last was last |
|---|---|---|
| Customers | 42 to 44 s | |
| Accounts | 222 to 235 s | All waited for the one leader of the global indexes. |
| Postings | 1,101, 1,243 and 1,363 s; 90% of their rows after 929 to 984 s | The last 1.4% took five minutes on an idle cluster: one connection at 2,000 rows/s, whose group had a follower that was behind. |

These are percent of the nodes' machines. Sending is the time of the kernel and the tunnel outside the node's process.

| Phase | Computing | Sending | On disk | Steal | Idle | The largest shares of the computing |
|---|---|---|---|---|---|---|
| Customers | 30 | 19 | 0.2 | 5 | 46 | Compilers 62, node loops 16 |
| Accounts | 22 | 19 | 0.3 | 4 | 56 | Compilers 37, node loops 21 |
| Postings, the first 610 s | 54 | 27 | 0.6 | 11 | 7 | Store writers 22, the allocator's key samples 21, the segment scheduler 18, node loops 15 |
| The hot site at the peak | 31 | 39 | 0 | 19 | 10, mostly two dead nodes | Node loops 32, compilers 20, sessions 18 |

**At the peak, a node got a third of its core.** Nearly every read hops to another node, and a packet that travels alone is expensive on this network, [as before](site-scale-out.md). The documents are not the cause: the disks were idle.
The site answered 200 operations/s per machine. Earlier runs without documents reached 400, on nodes that had compiled for longer and repaired nothing.

## The five loads

| Attempt | Result | Cause |
|---|---|---|
| 1. The default order | Stopped after 30 s | All connections of a site would have written to one group. |
| 2. `range`, 24 connections a site | 500 rows/s in all | All 72 sent commits of 7 MB to the first group, and sent them again while they waited: 59 MB/s arrived for 1.4 MB/s committed. The leader stalled for up to 9 s, and the system group on the same nodes lost its leader too. The allocator's only move never ended, so nothing was split. |
| 3. Commits of 1.5 MB, and a slow start | 8 MB/s a site for customers and accounts, then 115 MB/s for two sites' postings | A region was spread only after its customers, when 8.7 GB had to be copied. A move that never ended blocked the third region. **My mistake:** commits of 513 rows did not count as a first load, so the history got no slices, and a rewrite began at 37 GB. |
| 4. Regions cut into 23 groups by hand | 0 rows/s | The allocator cut each part into 23 again: 1,400 groups, and 70 elections a second. |
| 5. The same, with the allocator kept off those groups | The result above | Accounts loaded at 1,400 rows/s a site, and at over 15,000 once I had cut the two global indexes into 18 groups. The allocator was paused during the postings. |

## The exhausted disks

Twelve nodes applied entries more slowly than they appended them. A follower acknowledges on append, so nothing throttled the load. I took them for the slow machines, but their speeds were ordinary.
`r02-22`'s log grew by the 10 MB/s that it received, and from about 2.7 GB on by 90 MB/s, because the log copied its pinned entries forward without freeing a segment. After 250 s more it had 21 GB beside a store of 3 GB, and the node ended. Five nodes caught up when the load slowed down.

## What changed, and what remains

None of these changes has run at this size, except the first three.

| Finding | State |
|---|---|
| Waiting commits were sent again whole | 86742f5f2 asks the leader first. |
| 2 of 72 nodes exited at `cluster init` with "Address already in use" | Fixed by 7d3f7bad3. |
| `shift` with a generator per site never ended | Fixed by 772014441, which also adds `--regions`. |
| One of 290 starts deadlocked: the only carrier of virtual threads was pinned in class loading | 744760556 gives a node four carriers. |
| Unapplied entries filled the disk; key samples took 11 cores | eeede0a9e throttles loads and limits the sampling. |
| A move that never ends blocks its group; the shift stopped short | 8d0d4bb60 cancels such moves, and lets all parts follow. |
| A load with documents, without an operator and at full size | Not shown. It is the next run. |
| The peak on one-core machines | Open. The hop needs a cheaper network, or larger machines at the hot site. |

A row took 2,310 bytes per copy, since the generator's documents have 6 bits per byte. So the full share would be 14 GiB on each of 23 nodes, and 18 GiB with documents that don't compress (both computed).
