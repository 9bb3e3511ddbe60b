# Payday with the real history

The smaller profiles have a tenth of an account's postings, and hid that c18afc5e falls behind at the peak. These runs use `deep`: 3 sites of 2 nodes with 2 pinned cores each,
146 million postings, scattered identifiers, and 20,400 operations/s at `r01`. Each series had a 32-core AMD EPYC virtual machine to itself; steal at the hot site averaged at most 0.3%.
A run has 60 s of warm-up and 72 s of measurement. Every answer of every run was right.

**The tellers keep up, but their p99 does not reliably meet 2 and 8 ms.** [The last runs](#with-slices-by-default) have sliced histories. In the earlier ones the audits did not finish, so their tellers were not measured beside the same audit work as those of c18afc5e.

## All runs

Latencies are the hot site's at the peak, as p50 / p99 in ms above the network baseline. A missed operation counts as 10 s. CPU is that of all nodes at the peak, with audits and background work.
Audits are the answers within the measurement, without trial balances, whose median was 0.4 to 0.7 s in all runs.

| Build | Run | Missed | Home read | Home transfer | Cross-region transfer | CPU per operation | Audits |
|---|---|---|---|---|---|---|---|
| c18afc5e | 1 | 2.8% | 195 / 1,118 | 5,226 / missed | 5,169 / missed | 429 µs | 12, with medians of 1.9 to 12 s |
| a6b5aef8 | 1 | 0 | 0.12 / 8.3 | 2.8 / 334 | 1.8 / 247 | 449 µs | 0; one failed |
| c18afc5e | 2 | 0.40% | 151 / 3,482 | 1,839 / missed | 1,759 / missed | 405 µs | 16, 1.5 to 2.5 s |
| a6b5aef8 | 2 | 0 | 0.11 / 4.1 | 2.4 / 136 | 1.6 / 160 | 456 µs | 0; one failed |
| c18afc5e | 3 | 0.83% | 250 / 3,183 | 4,147 / missed | 4,084 / missed | 418 µs | 7, 3.3 to 67 s |
| a6b5aef8 | 3 | 0 | 0.10 / 2.1 | 2.5 / 471 | 1.6 / 440 | 481 µs | 2, 27 and 101 s |
| dfad5e29, slicing on | 1 | 41% | missed | 3,990 / missed | 4,053 / missed | 792 µs | 1, 107 s |
| The same | 2 | 42% | missed | 4,841 / missed | 4,854 / missed | 919 µs | 0 |
| The same | 3 | 47% | missed | 5,206 / missed | 5,239 / missed | 1,034 µs | 0 |
| 782d3b42 | Directly after its load | 0 | 0.12 / 1.7 | 2.2 / 7.1 | 1.5 / 7.8 | 352 µs | 0; one failed |
| 782d3b42 | After a restart | 0 | 0.13 / 11.8 | 2.5 / 37 | 1.7 / 24 | 357 µs | 0; one failed |

| Series | Method | Load | Stores; column blocks |
|---|---|---|---|
| c18afc5e and a6b5aef8, which adds resident tails and batched commits | `bin/compare-builds`, seed 19050: alternately, each after a restart on the same data, which c18afc5e had loaded | 708 s | 28 to 30 GB; 10 to 14 GB |
| dfad5e29 with `set_allocator('slicing', 'on')` | The same script, seed 18730, on its own load. Not alternated. | 906 s | 19 to 20 GB; 0.2 GB |
| 782d3b42 with defaults | `muro bench`, seed 24611, on its own load. Not alternated, and one run of each kind. Only the restarted run is comparable with c18afc5e's. | 696 s | 28 GB; 9 to 10 GB |

The scenario `capacity` and the audits' idle times were not measured.

## Where the time goes

The limit of a latency above its baseline is the local work, so the medians, 0.12 ms for a read and 2.2 ms for a transfer, bound it from above. The p99 is 14 and 3 times those after the load, and 90 and 15 times after a restart.
The hot site's four cores allow 196 µs per operation. In 782d3b42 its node loops and sessions take 119 to 127 µs, and all its threads 169 to 183 µs.

Cores at the peak, of two per node. `r01-2` is the hot site's busier node loop, and `hq-1` has the most background work. No node below read 1 MB/s from disk. Sending is in the loops' time.

| Build | Node | Busy | Node loop | Sessions | Cache loads and moves | Queries | Threads that wait for a core | Requests in a commit | Written, MB/s |
|---|---|---|---|---|---|---|---|---|---|
| c18afc5e, run 1 | `r01-2` | 1.99 | 0.78 | 0.93 | 0.03 | 0.02 | Sessions 4.7, collector 2.0, compiler 1.5, queries 1.4 | 176, and 95 in admission | 3 |
| | `r01-1` | 1.43 | 0.32 | 0.74 | 0.14 | | Sessions 0.5 | 239 | 13 |
| | `hq-1` | 0.97 | 0.21 | 0.11 | 0.10 | 0.23 | | 5 | 21 |
| 782d3b42, after its load | `r01-2` | 1.47 | 0.59 | 0.70 | | | | 58 | 11 |
| | `r01-1` | 1.98 | 0.45 | 0.69 | 0.32 | 0.12 | Compaction 0.8, cache loads 0.7, queries 0.6 | 58 | 45 |
| | `hq-1` | 1.76 | 0.33 | 0.03 | 0.56 | 0.32 | Cache loads 0.5, queries 0.4 | 2 | 92 |
| 782d3b42, after a restart | `r01-2` | 1.98 | 0.66 | 0.77 | 0.08 | 0.08 | Queries 1.2, compiler 1.0, collector 0.8, cache loads 0.7, sessions 0.5 | 59 | 15 |
| | `r01-1` | 1.75 | 0.46 | 0.71 | 0.32 | | Cache loads 0.5, compiler 0.3 | 60 | 35 |
| | `hq-1` | 1.51 | 0.32 | 0.03 | 0.37 | 0.13 | | 2 | 82 |

Blank cells are under 0.02 cores, or 0.3 waiting threads. The figures by site were not kept.

| The slowest | What was seen |
|---|---|
| Tellers in c18afc5e | One node is full, and its sessions queue for the core. |
| Tellers in 782d3b42 after a restart | `r01-2` is full again, with idle-priority work. The worst second, at 156 ms, is the one after the peak is reached, and three leader moves began about then. After the load, no second's read p99 exceeded 5 ms. |
| Audits in 782d3b42 | The first audit, `region_flows`, took 32 s after the load and 49 s after the restart. The next, `segment_totals`, never answered, and ended with 08006. The cause is not established. Query threads wait for a core at the hot site, and [the first audit builds column blocks](bugs/first-audit-builds-blocks.md). c18afc5e had that cost too, and answered. |
| Everything with slicing on | The hot site answered about half of the peak. A rewrite job was still failing (`SPAN_PASS` unanswered within 4 s) after the load and in both runs whose logs were read. This build suspends tails during such a rewrite, which dda37099 has changed, so repeat the series. The allocator also split a group in each run. |

## Why the audits did not finish

They were building column blocks. On a shared machine, 15b164a7 was loaded and run twice:

| Run | Audits |
|---|---|
| After the load, with 100 s of warm-up | The first ones took 32 and 34 s, and ended before the peak. Then 31 answered, with medians of 1.3 to 2.6 s. |
| After a restart, with 30 s of warm-up | The second was still building when the peak began, and had not ended a minute later. |

A region's blocks take about 50 s of CPU at each copy that reads it. In the second run all other nodes' tasks were idle, and waited for `r01-2`, whose tasks had run for 3 s and waited 57 s for a core.
The earlier series had a warm-up of 60 s, so the builds probably overlapped their peaks too. No change of the audits' code was found, and c18afc5e once took 67 s. Why it usually finished sooner is not established.

Sliced histories, now the default, need no blocks for past months. One rule still assumed them: a chunk left a busy node only by a sixteenth per query. With slicing on, `r01-2` still spent 0.12 cores on audits at the peak,
and 1.07 query threads waited for its cores. Chunks of column segments now leave at once (7ac81cd8).

## Wrong guesses and leads

- The thread class `moves` seemed to show that a6b5aef8's rebalancing, one or two moves a run, caused its transfers' tail. That class also runs cache loads: it takes 0.56 cores at `hq-1` in a run without any move.
- It is not known why those threads still work minutes after a load, or why `hq-1` writes 82 to 92 MB/s, four times as much as in that run of c18afc5e.
- At an eighth of the size, 18 million postings at the same rates, the audits do not stall. One run each of c18afc5e and 6e51b664, side by side on one machine, gave 69 and 72 answers in 40 s, with medians of 0.4 to 0.7 s.
  `segment_totals` had the same plan in both. `hq-1` wrote 84 and 81 MB/s, in the new build mostly from its log thread, so that rate is no regression. Reproduce the stall on `deep` itself, and look at the plan and the query threads' stacks there.
- Those 80 MB/s are not written. `/proc/PID/io` charges a whole folio for each sync, and a log segment that a load has filled has folios of 256 KiB. In a test outside Muro, 1,500 syncs of 2.5 KB were charged
  397 MB, took as long as with small folios (195 against 181 to 206 µs), and the shared device counted 81 MB in its quietest run. That test did show a real cost: a sync into an evicted page of a reused
  segment first reads it (255 µs). The log now fills the last page (187 µs).
- The key filter's thread took 0.4 to 0.7 cores on two nodes throughout each run of the first two series. It no longer appears in 782d3b42.

## With slices by default

All runs follow a restart, missed nothing, and had every answer right. The first two builds ran alternately, each on its own load of seed 31098. The third ran on another machine, with seed 31310.

| Build | Load | Stores | Home read p99, ms | Home transfer p99, ms | Audits answered |
|---|---|---|---|---|---|
| 15b164a7, unsliced | 670 s | 28 GB | 1.5, 2.0, 1.0 | 8.4, 8.4, 5.5 | 24, 1, 17 |
| f8a7e09f | 385 s | 6.8 GB | 3.1, 3.3, 1.6 | 10, 133, 7.0 | 15, 16, 11 |
| 34c88377 | 339 s | 6.9 GB | 5.4, 1.8, 3.0 | 14, 6.4, 8.3 | 35, 33, 34 |

**The tellers' p99 is worse with slices.** I had blamed the audits' tasks on `r01-2`. In 34c88377 they take under 0.02 cores there, and the p99 is no better.
That node's sessions take 0.77 cores instead of 0.68, and its node loop 0.62 instead of 0.59, so it has less slack. [A later profile](teller-cpu-and-tail.md) found a part of that. The worst 10 s are at or just after the ramp, during which two to four leaders move.

| One run each | Result |
|---|---|
| `--read-form mixed`, 34c88377 | Nothing missed, but both hot nodes are full: sessions take 0.95 to 0.99 cores. Home reads had a p50 of 16 ms and a p99 of 4 s. So blocks and literals cost too much for the peak, whatever the caches. |
| `outage`, f8a7e09f | 3 operations missed. Other sites stalled for at most 1.7 s, and the displaced clients had home latency after 5 s. After the return, the slowest took 2.2 s. |
| `capacity`, f8a7e09f | About 40,000/s at saturation, with windows of 37,000 to 44,000. The p99 was 16 to 74 ms up to 28,000/s, and 184 ms at 32,000. |

## Outage, capacity and restart without slices

These are single runs of 15b164a7 on a quiet machine, seed 16421, **without audits**. The load took 655 s. Each run restored that data, started all nodes and had 45 s of warm-up.

| Scenario | Result |
|---|---|
| `outage`, 84 s | 15.3% missed. The standby's `hq-1` took 1.91 cores, and never reached home latency. Other sites had stalls of up to 1.7 s throughout the 28 s. The return took 20 s. Every answer was right. |
| `capacity`, 72 s | 43,000 to 47,000 answers a second, but the p99 of each 5 s was over 0.2 s from 19,000/s on. Every answer was right. |
| `restart`, 150 s | 24 operations were missed in the first 27 s of the restarts. Then the cluster answered 2,400 to 5,400 of 22,000/s for the remaining 60 s. The summary script failed, so the check's result is not known. |

## Simulation sweeps of the same builds

| Commit | Runs of new seeds | Failures |
|---|---|---|
| a6b5aef8 | 2,790 | 6 of 150 `chainedPreparesSurviveFaults`; seed 7200034 of `layoutChangesCauseNoUnavailabilityOrUnknownOutcome`, in which a sum got 57P03 without a fault |
| 71cef125 | 2,580 | 5 of 170 `chainedPreparesSurviveFaults` |
| bf393133 | 2,575, of which 1,750 are of `BankSimulationTest` and 300 of `SchemaSimulationTest` | 3 of about 145 `chainedPreparesSurviveFaults`: 7600004, 7700021, 7700036 |
| c18afc5e | 150 of each of those two scenarios | 5 of `chainedPreparesSurviveFaults` |

A run is one scenario on one seed. No failure was a wrong answer. Those of chained prepares miss the floor of commits or the deadline of their [backlog](bugs/distant-hot-row-backlog.md), as often as in c18afc5e.
