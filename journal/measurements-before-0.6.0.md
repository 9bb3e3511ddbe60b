# Measurements before 0.6.0

These runs were the manual's figures up to c18afc5e. They come from many commits, and 06c8c8b5 and 3b3d3668 were rebased before they reached main.
Their accounts have under ten postings, and the bank's have 67; [that hid the real bottleneck](two-billion-postings.md). The profile `full` then had 200 million postings with documents of 100 bytes.

All defaults were on, and unless stated otherwise every benchmark answer was checked and right. The machines are virtual, with AMD EPYC processors that other
tenants share, so their speeds differ. Latencies are milliseconds above the [baseline](../docs/reference/benchmark.md#reading-the-report).

## Payday with regions of the real size

On the profile `region`, reads and single-batch transfers meet their p99 targets of 2 and 8 ms over all sites. **Interactive transfers and the slowest audits miss theirs.**
These are three runs of 06c8c8b5, each on a new cluster on an otherwise idle 32-core machine. The nodes ran as root, which allows real-time priority.
They alternated with three runs of ed0f813c, with the same seeds of 62001 to 62003.

```sh
bin/muro cluster start --dir D --profile region
bin/muro bench payday --dir D --profile region --ids scattered --seed 62001 --seconds 72 \
  --min-warm-up-seconds 40 --max-warm-up-seconds 70
```

| | Run 1 | Run 2 | Run 3 | ed0f813c, range |
|---|---|---|---|---|
| Missed | 0.0000% | 0.0000% | 0.0000% | 0.0000% |
| Home read, p50 / p99 | 0.1 / 0.8 | 0.1 / 0.7 | 0.1 / 0.7 | 0.1 / 1.8 to 3.5 |
| Remote read, p99 | 2.9 | 2.4 | 2.6 | 5.1 to 9.2 |
| Home transfer, p99 (interactive) | 7.3 (12) | 5.6 (9.1) | 5.7 (9.4) | 12 to 19 (18 to 33) |
| Cross-region transfer, p99 (interactive) | 7.3 (11) | 5.7 (9.3) | 5.7 (10) | 12 to 17 (25 to 54) |
| The hot site's p99 at its peak: home read; home transfer | 1.0; 9.7 | 0.7; 6.9 | 0.8; 7.0 | 1.9 to 5.4; 15 to 27 |
| The five audits' medians, times their idle time | 1.6 to 2.4 | 1.6 to 2.1 | 2.2 to 4.0 | 0.6 to 4.1 |
| [Their slowest answer](audits-on-cached-blocks.md#what-remains) (times its idle time) | 6.6 s (24) | **42 s** (173) | 2.6 s (6.4) | 5.2 to 51 s |
| CPU per operation over all nodes, without idle polling | 353 µs | 345 µs | 340 µs | 269 to 298 µs |
| Load | 66 s | 72 s | 72 s | 69 to 79 s |
| Layout converged after | 10 s | 25 s | 30 s | 20 to 40 s |
| Last miss of the warm-up after | 0 s | 22 s | 18 s | 17 to 38 s |
| Steal at the hot site | 0.30% | 0.03% | 0.05% | 0.01 to 0.03% |

## Payday on 41 sites

The profile `full`, with 30 million accounts and 200 million history rows, **missed 0.25% of its operations in ten minutes; the limit is 0.01%.** This is one run of 3b3d3668 on a new cluster
of 41 machines with six or eight cores. Each ran a site's two nodes, as root, on two pinned cores and 4 GiB each, its [generator](../docs/reference/benchmark.md#a-generator-per-site), and its
[link emulator](../docs/reference/emulator.md#separate-machines). The hot site got the fastest of nine large machines, among those with the least steal; the slowest had 57% of its speed. Audits and the allocator ran.

```sh
bin/muro cluster configure --dir D --topology hosts.json --nodes-per-site 2 --emulate-links
bin/muro cluster start --dir D/HOST --cores-per-node 2
bin/muro cluster init --dir D
bin/muro bench payday --profile full --ids scattered --seed 9127 --hot-site r02 --load-connections 2 --no-probe \
  --seconds 600 --min-warm-up-seconds 180 --audit-repeats 1 --dir D/HOST --site SITE --records run1
```

The load took 268 s. The sites offered 34,000 operations/s, and for the last 470 s one of them had 60%.

| | p50 / p99, all sites | The hot site's p99 at the peak | p99 of the median other site | Target for p99 |
|---|---|---|---|---|
| Home read | 0.2 / 4,862 | 5,001 | 1.5 | 2 |
| Remote read | 1.1 / 4,862 | 5,018 | | 5 |
| Home transfer | 2.5 / 627 | 867 | 7.4 | 8 |
| Home transfer, interactive | 4.5 / 747 | 967 | | 8 |
| Cross-region transfer | 2.7 / 580 | 814 | 23 | 8 |
| Cross-region transfer, interactive | 6.2 / 695 | 900 | | 10 |

| | Result |
|---|---|
| Missed | 51,733 reads, all at the hot site; no transfer |
| The hot site's nodes at the peak, of two cores | The leader 1.9, the other 1.2 |
| Steal at the hot site | 0.03% |
| The five audits' medians; the slowest | 0.56 to 1.6 s, or 0.8 to 1.6 times their idle time; 8.0 s |
| Wide-area MB/s: tellers, audits | 6.4, 20 |
| Moves; MB copied; unplanned elections | 4; 0; 2 |
| Resident memory | 3,514 MiB at most. In samples 10 s apart, 4 of 82 nodes exceeded 3.25 GiB. |
| Layout converged in the warm-up | No |

![Each second's p99](payday.svg)

**Every p99 target is missed.** A region's history exceeds a node's memory, so the hot leader serves many reads from its files, and has almost no CPU time to spare.
It fell seconds behind twice, for about a minute each, while its compaction lagged. In most other windows of 5 s, its site's home read p99 was 1 to 20 ms.
[The journal](full-bank-on-41-sites.md) has the causes and four earlier runs.

## Loss of the hot site

One run of `bench outage --seconds 105 --min-warm-up-seconds 30` on the same processes, with the site paused for 35 s at the full peak. It **missed 19%** of its operations, all of them
among the lost site's clients. [Site outages](../docs/guide/outages.md) explains the terms.

| | Its loss | Its return | Target for the loss |
|---|---|---|---|
| The last stalled operation at another site ends after | 36 s; 606 stalled, the slowest for 3.2 s | 24 s; 440 stalled | 2 s |
| Its customers have home latency | Not within the run | Not within the run | After 10 s |
| Its clients' missed operations, salaries apart | 553,024 | 129,438 | |

**Both targets are missed.** The standby, which was the head office, answered 3,900 to 4,800 of 20,400 operations/s. Its new leader also follows other regions, and had 330 to 500 MiB for resident spans.
A site that loses one of its two nodes cannot carry the peak either. [The journal](failover-at-the-peak.md) has runs of smaller banks and at lower rates.

## Loads and cluster size

Measured on virtual machines, with `--ids scattered`; single runs unless three figures are given.

| Measure | Setup | Result | Target |
|---|---|---|---|
| Load through one site: `bench steady --profile small --history-rows 1000000` | 7 × 2 nodes on eight cores, alternating with 0.2.0 | 38, 41, 40 s; 0.2.0 took 36, 36, 34 s | |
| The same with `--customers 1200000 --accounts 3000000 --document-bytes 100 --load-at-head-office` | 3 × 2 nodes on three machines | 94,000 customers/s, 54,000 accounts/s | 100,000 rows/s: missed |
| `bench steady --profile small --rate 34000 --load-at-head-office`, with even traffic | 7 × 2 nodes on seven machines of six or eight cores | The load took 75 s. Nothing was missed from 85 s after its end. | 90 s, on 41 sites |
| The load of `region`, each region through its site | 5 × 2 nodes of two cores, on an idle 32-core machine | 65 and 72 s | 60 s: [missed](load-cost.md) |
| An idle node | 41 × 1 nodes on eight cores, 30 s after a load | 2.7 to 8% of a core; the two busiest 24 and 33% | 3%: missed |
| `bench steady --profile wide --customers 36000 --accounts 90000 --history-rows 6100000 --rate 850 --no-audits` | One node of one core and 4 GiB on a busy machine. The page cache was not limited, but the table files were evicted from it every 5 s of the traffic. | Three loads of 18.4 GB in commits of 7 MiB: **54, 45 and 54 MB/s**, write amplification 2.2, **2.6** and 2.2, disk peak 1.11, 1.21 and 1.02 times the rows. Only the last had the present back-pressure. The largest fragment has 1.4 GB, and nothing is missed after the warm-up. `cluster start` after SIGKILL serves after **22, 16** and 12 s. A dropped table's space returns in **68** and 52 s. | 60 MB/s, 2.5, 15 s and 60 s: [not met in every run](load-cost.md#wide-rows) |
| `pgbench -i -s 10` | One node of two cores on a busy machine | Rows 5.5 and 7.0 s; primary keys 9.3 and 10.3 s. See [the other loads](loading-sorted-files.md#measured). | |

**Simulated:** an idle cluster of 41 sites, with one empty table and three dead nodes. Task times are real, from a busy machine,
and leave out system calls, TLS and pings.

```sh
./mvnw -Dquick -pl muro-sim -am test -Dtest=ClusterSizeTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest.jvmOptions=-Xmx14g -Dmuro.siteCount=41 -Dmuro.nodesPerSite=25 -Dmuro.groupCount=4100
```

| | 82 nodes, 82 groups | 1,025 nodes, 4,100 groups |
|---|---|---|
| Busiest link, as a share of 100 Mbit/s; the target is 1% | 0.07% | 0.69% |
| Messages sent per second: median node, busiest node | 94, 172 | 97, 356 |
| Tasks, as a share of a core: median node, the system group's leader | 0.2%, 1.7% | 0.5%, 9.3% |
| That leader's longest task, allocator rounds included | 7 ms | 88 ms |

[The journal](cluster-size.md) lists what still grows with the cluster.

## The full bank on 251 machines

The profile `full`, 242 million rows, ran on 41 sites with 210 nodes, on the network of the [next section](#sites-of-many-small-machines) and with `-Dmuro.idlePolling=false`.
[Benchmarks on many machines](../docs/reference/many-machines.md) has the command.

| Sites | Node machines × cores | Cores of the generator's machine |
|---|---|---|
| The hot site, `r02` | 8 × 4 | 8 |
| Its nearest sites, `hq` and `r07` | 6 × 4; 6 × 2 | 8; 4 |
| The other 38 | 5 × 1 | 2 |

The load took 890 s, about 500 s of them for the accounts. The first payday followed at once, and the second ran on the same processes, both on 5b7110ef with early versions of 3e5a1ff6 and d951fdc6.
The third followed a restart of all nodes on ca4bbbfa, whose one-core nodes warmed up their code for 180 s; that now takes `-Dmuro.warmUpSeconds=180`.
The builds also counted their messages. Each offered 34,000 operations/s for 150 s on 10,000 connections, and every answer was right.

| | First | Second | Third |
|---|---|---|---|
| Missed; the limit is 0.01% | **0.108%** | 0.0047% | 0.0049% |
| Of those, at the hot site | 0 of 5,511 | All 238 | 0 of 249 |
| Warm-up; its last miss | 180 s; 181 s | 90 s; 42 s | 180 s; 181 s |
| Home read, p50 / p99 | 12 / 1,369 | 11 / 1,414 | 11 / 195 |
| Home transfer | 43 / 503 | 38 / 2,583 | 37 / 270 |
| Cross-region transfer | 53 / 622 | 48 / 2,574 | 47 / 321 |
| The five audits' medians; that of totals by segment, s | 3.1 to 6.8; 4.2 | 1.8 to 6.6; 1.8 | 1.9 to 7.0; 1.9 |
| Unplanned elections | 8 | 0 | 0 |
| Moves; GB copied | 171; 5.3 | 81; 2.5 | 103; 3.9 |
| Steal at the hot site | 15% | 17% | 9% |

**Every p99 target is missed by far,** and the layout never counted as converged. Five one-core machines barely carry 830 operations/s on this network: the first and third warm-ups missed 14 and 17% in their first 30 s.
Without clients, the system group's leader took **46% of a core**, where the target is 15%, and a node of a small site 7 to 9%. On the [41 machines](#payday-on-41-sites), with later changes to its periodic work, the busiest idle node took **28%** and the median 8%. [The journal](250-machines.md) has the causes.

One run of `outage --seconds 105` followed. Four one-core nodes were killed 10 s into it, a fifth machine was lost unplanned, and the hot site was cut off for 35 s at the peak. **It missed 3.3%**
by the generators' logs, nearly all among the hot site's clients, for 30 s after the cut and 20 s after the return. Its records were not merged, so its answers are unchecked.

## Sites of many small machines

A site of 24 two-core machines or of eight four-core machines carries the peak of 20,400 operations/s. **No site of one-core machines does.** Each shape ran once, as one of four sites
with 732,000 accounts each, and with `-Dmuro.idlePolling=false`. The network was a tunnel in software, which took a third of a saturated machine's cores. A read within a quiet site took 5 to 10 ms,
so these runs show capacity and say little about latency.

```sh
run_benchmark R payday --profile region --ids scattered --seed 9127 --customers 1170000 --accounts 2926000 --history-rows 3000000 \
  --rate 3320 --hot-site SITE --hot-rate RATE --seconds 120 --min-warm-up-seconds 80 --audit-repeats 0 --no-probe
```

| Machines × cores | RATE | Answered per second at the peak | Missed | Home read p99, all sites | Steal |
|---|---|---|---|---|---|
| 24 × 1 | 20,400 | 4,900 to 9,800 | Most; answers not checked | 10 s | 20% at the peak |
| 48 × 1 | 9,600 | 9,100 to 10,000, after a stall of 30 s | 15% | 10 s | 13% |
| 12 × 2 | 20,400 | 13,100 to 17,100 | 15% | 10 s | 13% |
| 6 × 4 | 20,400 | All, after a dip of 20 s | 1.3% | 10 s | 6% |
| 24 × 2 | 20,400 | All | 0 | 79 ms | 9% |
| 8 × 4 | 20,400 | All | 0 | 119 ms | 20% |

The first four rows are of b5385598. The last two are of 99979708, on other machines and with `--connections 3600`. The second and the last measured 150 s, and the third to fifth followed another
run on the same processes. [`run_benchmark`](../docs/reference/many-machines.md) starts the generators, and [the journal](site-scale-out.md) has the causes.

### 144 nodes on one machine

6 × 24 nodes with 200 MB heaps and the quick compiler only, on 32 cores that other work kept at a load average above 80. Single runs.

| Step | Result |
|---|---|
| First start with three nodes absent | SQL at all others after 96 s |
| Idle | 5.1% of a core at the median node, 12.6% at the busiest; at most 453 descriptors |
| Restart of all nodes after SIGKILL | 107 s |
| Payday at 300/s without the three nodes, after 30 s of warm-up, on 1,315 connections | 5.8% missed, nearly all in the first 10 s |
| The same after 60 s of warm-up, with `--connections 450` | 4 operations missed in 42 s. This run was stopped before its answers were checked. |

A restart of all nodes [waits for every absent voter](../docs/reference/guarantees.md#restarts-that-must-wait), or for its removal. In a loaded cluster nearly every node is a voter.

## Other measurements

These are from various commits since 0.2.0, the first two and the last two from before [mirrors](../docs/internals/caches.md); the linked pages have the methods.

| Measure | Result | Target |
|---|---|---|
| [Point reads](direct-reads.md) on one core: `pgbench -n -S -M prepared`, best client count, median of three | 51,100/s; PostgreSQL 18.6 22,800/s | 2x: met |
| CPU per balance read at its leaseholder, 10,000/s without other load | 34 to 38 µs | 40 µs |
| [CPU per transfer](transfer-cost.md) over all copies: home; cross-region | 578 to 662 µs; 1,015 to 1,051 µs | 400; 700: missed |
| [Goodput](admission-control.md) at six times the capacity for a minute, three loads twice | 86 to 118% of a noisy capacity estimate, no election. Against its highest estimate the worst run has 76%. | 80%: met in five of six |
| [10,000 connections](many-connections.md) for 35 minutes | No trend in p99 or heap. Resident memory rose from 2.2 to 3.0 GiB as the caches filled. | No drift: not shown for memory |
| `small` at 10,200/s on 14 two-core machines, whose network takes a quarter of their CPU | 4.2, 4.2 and 1.8% missed | 0.01%: missed |

## Forms of a transfer

At 7cbcd6f3, 7 × 2 unpinned nodes on a 32-core machine. Each figure is one run of 18 to 24 s. Rows with * shared the machine with a second such cluster, which was idle only for `hot-keys`.

```sh
bin/muro cluster start --dir D --sites 7 --nodes-per-site 2
bin/muro bench employer --transfer-form FORM --update-rate N [--home-payees] \
  --dir D --profile small --ids scattered --history-rows 500000 --no-audits --seconds 18
```

| Measure | Result, with p50 / p99 | Target |
|---|---|---|
| Home transfer: `stamped`*, `statement`*, `procedure`*, `running`* | 3.0 / 9.1, 2.9 / 9.4, 4.8 / 11, 4.6 / 11 | One round: met |
| The same for `procedure` after 60 s and after about 90 s on a new table | 61 / 502, 3.6 / 62 | |
| One account, home payees, 2,000/s: `stamped`, `statement`, `procedure`* | No aborts; 3.3 / 9.2, 3.1 / 8.7, 4.7 / 12 | Met |
| The first of those with `--overdraft-percent 5`* | 3.2 / 9.1 | At most 20% more: met |
| One account, home payees: `returning`, `locking`* | 22/s each | 2,000/s for `returning`: missed |
| One account, all regions: `stamped` at 4,000/s | 3.1 / 14; in another run* 36 / 1,642 | Met |
| `statement` and `procedure` at 2,000/s* | 3.5 / 69, 3.6 / 170 | 300/s: met |
| `returning`, with `--hot-site hq`* | 11/s | 300/s: missed |
| `running`*: home payees at 1,000/s; all regions at 300/s | 5.8 / 172; 16 / 66 | |
| 100 pgbench clients that read one row `FOR UPDATE` and then update it* | 31/s | |
| 20 and 1,000 updates across the bank in one query* | 88 to 111 and 364 to 461 ms in all | |
| `hot-keys --rate 10200`* | None missed. Home reads 9.6 / 226, home transfers 7.1 / 1,812 | Met |
| `steady --transfer-keys global --rate 6000` | p99 0 for home transfers, 9.0 across regions; 114 to 119 after only 10 s of warm-up* at 3,400/s | 12: met |
| `payday` at 10,200/s with audits, p99 of home and cross-region transfers | `plain` 11, 12. `mixed` 41, 151, and 17% of its home salaries missed | |
| `payday --rate 34000` with audits, the peak reached in 3 s | `plain` missed 1.7%, nearly all reads. `mixed` missed 4.0%, and 60% of its home salaries. | 1.5x `plain`: missed |

**`returning` and `locking` miss their targets, and so does `mixed`, which includes them.** Their client sees a balance before it commits. Without dirty reads, a row
then commits [at most once per round trip](chained-prepares.md#open-transactions-have-a-bound) to its nearest copy. `running` stores the same balances
from one pipeline.

PostgreSQL 18 ran the same scenario over the same links, with the `demo` data on eight cores. These rates, and Muro's below 100/s, count the payments that were
answered in time at `--rate 7 --update-rate 60`.

```sh
bin/muro compare employer --systems postgres --sites 7 --dir D --postgres-bin BIN --pgbench-seconds 0 --no-audits \
  --history-rows 20000 --rate 7 --update-rate 60 --seconds 18 --min-warm-up-seconds 0 --transfer-form FORM --home-payees
```

| Payments/s | `stamped` | `statement` | `procedure` | `running` | `returning` | `locking` | `returning` from `hq` to all regions |
|---|---|---|---|---|---|---|---|
| Muro | 2,000 | 2,000 | 2,000 | 1,000 | 22 | 22 | **11** |
| PostgreSQL | 17 | 36 | 33 | 35 | 12 | 11 | 40 |

## Against PostgreSQL

One run of `muro compare`, shortly before 0.2.0 (0e96e30), against PostgreSQL 18.6 on an idle 32-core machine.
[Benchmark](../docs/reference/benchmark.md#against-postgresql) describes the setup.

```sh
bin/muro compare payday --dir /tmp/compare --postgres-bin BIN --profile small --history-rows 1000000 --ids scattered \
  --rate 680 --seconds 15 --min-warm-up-seconds 5 --max-warm-up-seconds 70 --pgbench-seconds 10
```

| | Muro | PostgreSQL | Target |
|---|---|---|---|
| Mean response time | 10.1 ms | 42.2 ms | 4x lower: met |
| Home read, p50 / p99 | 1.5 / 6.7 ms | 38 / 50 ms | |
| Remote read | 48 / 80 ms | 38 / 51 ms | |
| Home transfer | 41 / 48 ms | 68 / 109 ms | |
| Cross-region transfer | 86 / 120 ms | 67 / 104 ms | |
| pgbench TPC-B | 2,295/s | 332/s | 5x: met |

## Audits

Unless stated otherwise, a whole cluster and its client ran on one virtual machine with eight cores. The head office was 32 to 47 ms from the
other sites. [The journal](audit-speed.md) has the causes of the misses.

### 20 million rows in the audited month

Four nodes of two cores, against PostgreSQL 18.6 on the same machine with all rows at the head office, the
[settings of `muro compare`](../docs/reference/benchmark.md#against-postgresql) and five to seven parallel workers. Medians of 15 and of 7 runs, and the slowest run, in ms.

```sh
bin/muro cluster start --dir D --sites 4 --nodes-per-site 1
bin/muro bench audits --dir D --profile small --ids scattered --history-rows 20000000 --history-months 1 \
  --document-bytes 20 --rate 680 --audit-repeats 15
```

| Audit | Muro | PostgreSQL | Wide-area MB; by shipping rows | 2x faster, or three round trips (141 ms) |
|---|---|---|---|---|
| Totals by segment | 222 (276) | 1,342 (1,432) | 0.02; 249 | Met, 6.0x |
| Flows between regions | 463 (563) | 2,415 (2,565) | 3.6; 368 | Met, 5.2x |
| Dormant accounts | 168 (181) | 811 (858) | 0.02; 65 | Met, 4.8x |
| Skewed exposure | 395 (460) | 1,379 (1,529) | 7.8; 248 | Met, 3.5x |
| Trial balance | 105 (110) | 25 (29) | 0.01; 3 | Met, 2.2 trips |
| High-risk counterparties | 250 (273) | 143 (216) | 0.24; 366 | **Missed** |

### Beside the tellers

A small payday: 3,000 operations/s at a hot site of one core, and three other sites of two cores. Three runs after one that warmed the nodes up.

```sh
bin/muro bench payday --dir D --profile small --ids scattered --customers 120000 --accounts 300000 --history-rows 2000000 \
  --document-bytes 100 --hot-site r03 --rate 5000 --seconds 72 --min-warm-up-seconds 10 --alternate-audits
```

| p99 between audits; during one | First | Second | Third |
|---|---|---|---|
| Home read | 3.2; 3.9 | 1.5; 1.7 | 1.8; 2.5 |
| Remote read | 7.6; 8.1 | 5.3; 6.5 | 5.7; 14 |
| Home transfer | 9.3; 9.8 | 6.5; 8.2 | 7.2; 10.5 |
| Cross-region transfer | 11.1; 10.2 | 7.7; 9.0 | 8.8; 21 |
| Home salary | 10.3; 9.9 | 7.0; 8.7 | 7.8; 12 |

The p99 may rise by 20% or 1 ms. Home reads meet that in all three runs; **the other classes together only in the first.** The audits' medians were
0.23 to 0.52 s, or 1.7 to 2.5 times those right after the load had ended; the target is 3. With 7 × 2 nodes on an idle 32-core machine
they were 2.0 to 2.6 times the idle ones at 17,000/s, and **2.2 to 4.0 times at 34,000/s**, which overloaded that cluster (at 7976f7e0).

### Skew and a slow node

```sh
bin/muro cluster start --dir D --sites 8 --nodes-per-site 2 --pin
bin/muro skew --dir D --rows 48000000
```

16 nodes of one core on an idle 32-core machine, at 7976f7e0. Medians and ranges of five runs, in ms.

| Case | Time | Without [splitting and reassignment](../docs/internals/distributed-execution.md) | Target |
|---|---|---|---|
| Join, uniform keys | 1,134 (1,061–2,064) | 1,082 (1,080–1,105) | |
| Join, Zipf 1.2 with a 30% key | 943 (847–1,327) | 1,731 (1,471–1,814) | 1.25x of uniform: met, 0.83x |
| Join, one node slowed tenfold | 1,772 (1,726–10,313) | 5,219 (3,169–5,598) | 1.5x: **missed, 1.56x** |
| Scan | 733 (700–990) | | |
| Scan, one node slowed tenfold | 775 (715–839) | 4,639 (3,873–8,925) | 1.5x: met, 1.06x |

On seven nodes with 24 million rows, the three ratios are 1.12, **1.78** and 1.09.

Three nodes of one core with 6 million rows, three runs at 1df9ebc6, while other cores of the machine were busy. `EXPLAIN ANALYZE` showed `skew_splits` in both queries.

| The 30% key is in | Time | With uniform keys | Without splitting | Target |
|---|---|---|---|---|
| The upper of two joins | 2,260 (2,217–2,352) | 2,693 (2,049–2,741) | | 1.25x: met, 0.84x |
| An aggregation | 441 (436–493) | 830 (823–833) | 1,331 (1,292–1,332) | 1.25x: met, 0.53x |

### The interest run

```sh
bin/muro bench month-end --dir D --profile region --ids scattered --seed 9127 --rate 10200 --seconds 90 \
  --min-warm-up-seconds 40 --max-warm-up-seconds 70 --audit-repeats 0
```

In one run on an idle 32-core machine, nothing was missed beside the [batch](../docs/guide/batches.md). Home and cross-region transfers had a p99 of 7.4 and 8.8 ms, where the target is 100.
The batch had posted 18% of the 3.7 million accounts after 63 s, or **2,100 a second per leader, where the goal is 10,000**. A restart of all nodes then ended its caller, so the postings were not checked.
With 400,000 accounts on three nodes of one core at 300/s, a region's leader was killed during the batch. It took 76 s, and posted to each account exactly once.
[The journal](batches.md#pacing) explains the pacing.

After an `UPDATE` of all of 100,000 accounts, a trial balance
in a transaction that began before it takes 98 to 174 ms instead of 52: a median of 2.4 times, where the target is 3.

### Plans

```sh
bin/muro bench audits --dir D --ids scattered --customers 80000 --accounts 200000 --history-rows 1600000 --document-bytes 100 --rate 2000
bin/muro plans --dir D
```

| On four sites, one run | Result | Target |
|---|---|---|
| Chosen plan within 1.2x of the best forced plan | 45 of 50 | 45 |
| Median error of the predicted time | 7% | 25% |
| Median error of the predicted wide-area bytes | 11% | 25% |

## Not measured

On 41 sites: clustered identifiers, slow links, a burst beyond the peak at one site, and a load through head office.
No cluster above 210 nodes and no bank above 242 million rows has run. So all figures for 1,000 machines, 5,000 groups and 2 billion rows are computed or simulated.

## Splits and moves of one store

`MigrationBenchmark` runs six nodes in one JVM, with TLS, fsync, RocksDB and the link emulator. It loads 10 million
scattered keys of 150 incompressible bytes into one group, splits off eight regions, and moves one copy of each under
about 900 writes/s. The nearest follower is 20 ms away. The figures are from one run with ZGC, on a shared 32-core
machine whose load average was about 20.

```sh
./mvnw -pl muro-replica -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=MigrationBenchmark
```

| Phase | Time | Commit p50 / p99 | Node loop delay p99 / max | RocksDB memory |
|---|---|---|---|---|
| Load, 10,000 keys per entry | 104 s | 417 / 569 ms | 90 / 128 ms | 119 MiB |
| Eight splits, until each group has a leader | 2.3 s | | 52 / 98 ms | 113 MiB |
| Writes alone | | 22.1 / 28.0 ms | 0.7 / 4.7 ms | 104 MiB |
| Writes during the eight moves | 62 s | 21.9 / 28.1 ms | 0.8 / 79 ms | 113 MiB |

| Link | Snapshots at once, 210 MB each | Time |
|---|---|---|
| 1,000 Mbit/s, 20 ms | 3 | 13 s |
| 400 Mbit/s, 40 ms | 1 to 2 | 8–9 s |
| 100 Mbit/s, 80 ms | 2 | 48 s |

## Joint decisions and loads, in single runs

One workload has been run in both `joint` and `sequential`, side by side on overloaded cores: five sites send 300 pgbench operations/s each to one table of 5,000 rows,
88% reads of two columns and 12% updates of a counter. After two minutes the mean was 28 ms against 59 ms; reads took 7 against 52 ms, and updates 184 against 109 ms.

A cut with a copy for queries has been run once, with `alpha` 0.01 on four busy nodes: one site reads two columns of 100,000 rows in a loop, while another updates a third column 420 times a second.
`joint` cut that column off and copied the others, and the query took 2.1 s instead of 6.6. With the default `alpha`, that move does not pay at these rates.

On separate machines: single runs of `muro bench payday --profile small --ids scattered --site SITE` at 10,200 operations/s. Each of seven sites had one
four-core virtual machine for its two nodes, its generator and its link emulator.

| Load | Duration | Last missed operation after traffic began |
|---|---|---|
| Each region through its own site | 73 s | 19 to 27 s; at head office 78 s |
