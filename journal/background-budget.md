# Background work beside the tellers

## Problem

With 732,000 accounts per region, the hot site missed 4 to 20% of payday, and audits went unanswered. Each kind of background work had its own pacing, by utilization or by a constant, and none looked at the tellers.

The test cluster had three sites on ten cores: a hot one of two nodes at 20,400 operations/s, and two of one node (`--rate 7500 --hot-rate 20400`). Builds and tests loaded the machine's
other cores, and steal was 2 to 15%. All figures are single runs, so shares of a profile say more than latencies.

| Share of the hot site's CPU at 43de9884 | % |
|---|---|
| Sessions; node loops | 39; 28 |
| The optimizing compiler, 55 to 85 s into the traffic | 11 |
| Garbage collection | 5.4 |
| Cache loads | 4 |
| Store writer; column blocks; audits | 2 each |
| Parsing the socket tables | 1.1 |

The sweep of expired patches, which I had suspected of a regression since 0.4.0, took 0.7% of all samples. Compaction took up to 0.13 cores per node, and 0.3 after a load.
The compiler needed 55 s of CPU per node, and its queue was empty only after 75 s of traffic.

## The budget

| Signal | Verdict |
|---|---|
| CPU utilization, as the queries' throttle used | Removed. Work at idle priority raises it without delaying anyone, and one saturated loop is only 50% of a node. |
| The mean queueing delay | Not built. One pause would throttle everything for seconds. |
| The share of 20 ms ticks with a delay over 2 ms | Chosen |

A step is charged to the shared budget or to its class's minimum, whichever lets it resume sooner. The budget was not timed by itself.
Statistics no longer read a table at each fourfold growth of a load, but once its size is stable.

## Column blocks

Audits spent 85% of their CPU time on building and patching blocks. A written key cost two updates of a tree of all changed keys, and a read from RocksDB.
Now each block has a list of its writes with their values, and a patch has no object per row. The tree's 2.2% of all samples is gone. Patching and upkeep
had been 5.6% of all samples beside 0.8% for the audits' own operators; in a later run at a lower rate, patching was 1 to 3% of a node's samples.

Builds remain, at about 4 µs per row, two thirds of it in RocksDB's iterator. When a site becomes hot, its chunks go to copies that lack their blocks, and one audit pays for all of them:
27 to 36 s on this cluster, where two busy nodes take over half of the data. Building every copy's blocks in advance would avoid that, for three times the upkeep; it was not tried.

## Other stalls

| Change | Effect |
|---|---|
| The watchdog replaces a session carrier only if its task has used 8 ms of CPU, or has lasted 100 ms | A preempted carrier had been replaced by another that was preempted too. Not timed. |
| Analytic planning and scheduling leave the session loop first | Planning had taken 170 ms of that loop per minute. |
| `TCP_INFO` instead of the socket tables | 1 to 3% of a core per node |

## Real-time priority

The stalls of 250 ms were the real-time node loop, spinning in Netty's task queue behind a producer that it had preempted. The queue was replaced. The priority was removed too, since
at a tenth of the accounts and without audits it had changed read p99 only from 2.7 and 3.6 ms to 2.6 and 3.0.

At the real size it may matter more. These are two scheduler traces of 4 s from one run, with 14,000 operations/s at the hot site, summed over eight loops:

| ms | Fair policy | Real-time, set from outside |
|---|---|---|
| Waits of over 1.5 ms while runnable | Over 730 | 39 |
| Time in busy periods of over 5 ms | 1,435 | 393 |

The fair scheduler lets even a thread at idle priority keep a core for about 3 ms. That run's latencies were useless, since a build shared its cores, so the gain at the clients is not known.

## Result on `region`

Single runs on a machine that also ran tests. Each contains other changes too, so none isolates a gain.

| Build | Missed | Audits answered in 72 s | Remark |
|---|---|---|---|
| Only the stall fixes | 2.9% | 3 | Loaded through head office; moves lasted for the whole warm-up |
| With the budget, block patches, idle polling, resident rows, read programs and one group per region | 0.17% | 41 | Loaded through each site. The generator was 4 s behind. |
| 962987e7 | 0 | 50 | Idle for five minutes after the load |
