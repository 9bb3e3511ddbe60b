# The hot site's CPU time and tail, with slices

## Problem

With [sliced histories](deep-payday.md#with-slices-by-default), the hot leader's sessions took 0.77 cores instead of 0.68, the p99 missed 2 and 8 ms in most runs, and `--read-form mixed` filled both hot nodes.

## Result

**The sessions are about 8% cheaper, but no gain of the p99 is shown, and mixed forms still fall behind.** Two of three runs met both targets, against one of three before. The spread between runs exceeds the difference between the builds.

f4d2e88d and 7de3299e8 ran alternately on a quiet AMD EPYC machine of 32 cores, with `bin/compare-builds`, on one load of seed 26091. 7de3299e8 has the changes below, and others of that day.
Every answer was right. Latencies are the hot site's p99 at the peak, in ms above the baseline. No operation of these six runs was missed.

| Build | Home read | Home transfer | Interactive | Remote read | Cross-region transfer | Leader's sessions, cores | Its node loop |
|---|---|---|---|---|---|---|---|
| f4d2e88d | 1.0, 2.1, 5.7 | 6.4, 17, 11 | 11, 34, 21 | 3.5, 5.9, 8.6 | 6.0, 13, 12 | 0.72, 0.73, 0.82 | 0.62, 0.62, 0.64 |
| 7de3299e8 | 1.0, 5.3, 0.75 | 7.8, 20, 5.7 | 11, 33, 9.4 | 3.7, 9.8, 2.9 | 6.8, 14, 5.7 | 0.69, 0.76, 0.65 | 0.62, 0.67, 0.59 |

The read p99 follows the sessions' load, whichever build it is: about 1 ms up to 0.72 cores, 2 ms at 0.73, and over 5 ms from 0.76. The machine's speed varied, since one build's sessions differed by 14 to 17% between runs.

| One run each of 7de3299e8 | Result |
|---|---|
| `--read-form mixed` | Nothing missed. Home reads had a median of 4.3 ms and a p99 of 2.4 s; 34c88377 had 16 ms and 4 s on another machine. Sessions took 0.92 and 0.95 cores, and over one compiler thread waited for a core on each node. The last window's p99 was 18 ms. |
| `capacity` | A plateau of 34,000/s, with a p99 of 96 ms at 23,000/s and 170 ms at 28,000. The allocator split and merged a group meanwhile. f8a7e09f had about 40,000/s on another machine, so a regression is not excluded. |
| Files evicted every 5 s, and 2,800-byte postings, together | Nothing missed, but the p99 was 665 ms for reads and 1.5 s for transfers. The leader's cores were full, and the hypervisor took up to 9%. |

On a shared machine, where the generator lagged too much for latencies, each of those two alone missed nothing. With eviction the leader took 1.45 cores. With documents it took 1.91, of which 0.19 were compaction and 0.11 the collector. `burst` was not run.

## A later build

bf42db9df adds the changes to hints, overload, large loads, the allocator and logical replication. It alternated with f4d2e88d on another idle machine, with seed 5856, on data that f4d2e88d had loaded. Nothing was missed, and every answer was right.

| At the hot site's peak, three runs | f4d2e88d | bf42db9df | Target |
|---|---|---|---|
| Home read, p99, ms | 3.5, 0.96, 114 | **1.0, 1.2, 1.4** | 2 |
| Home transfer above its baseline, p99, ms | 19, 5.1, 50 | **5.7, 8.8, 6.6** | 8 |
| The interactive one | 29, 8.2, 74 | 11, 17, 12 | 8 |
| Remote read | 7.6, 2.7, 114 | 3.4, 4.5, 3.4 | 5 |
| Cross-region transfer | 16, 4.8, 74 | 6.9, 11, 5.8 | 8 |
| Busy cores of the hot leader, of which sessions and node loop | 1.53 to 1.67; 0.67 to 0.76; 0.58 to 0.61 | 1.54 to 1.64; 0.69 to 0.71; 0.58 to 0.60 | |
| Leader moves | 5, 3, 3 | 1, 1, 1 | |
| The slowest audit's median, s | 2.4, 2.6, 2.3 | 1.9, 2.0, 2.0 | |

The new build had no bad run, but the old one's best run beats all three, and the leader's CPU time is the same. Three runs do not show which change, if any, removed the bad ones.
A session loop's thread was replaced once in each build, so that is not new: in the old build's third run, whose worst 10 s had a p99 of 445 ms, and in the new one's first, without an effect.

## Against PostgreSQL

**Muro served 1.5 times as many operations per core, where the target is 2.** Each system ran once, alone on two cores of the shared Xeon, with one copy and fsync. `muro bench steady` sent 5,000 operations/s on 64 connections,
to 100,000 accounts with 67 postings each. PostgreSQL was serializable, with 2 GB of buffers and after `VACUUM ANALYZE`. Neither missed an operation, and every answer was right. The p99 is that of each 5 s.

| | CPU per operation | Home read: median; p99, ms | Home transfer: median; p99, ms |
|---|---|---|---|
| PostgreSQL 18.6 | 163 µs | 0.5 to 0.6; 3.7 to 4.2 | 1.6 to 2.0; 6.5 to 189 |
| 7de3299e8, after 100 s of warm-up | 109 µs | 0.5; 1.3 to 2.3 | 1.1 to 1.2; 2.7 to 6.1 |

Neither was saturated, so wake-ups weigh heavily in both. `muro compare` on three sites was run too, but on four cores that another cluster also used, so its latencies mean nothing. It reports no CPU time for PostgreSQL's tellers.

## Where the time goes

The limit is the prototype's 21 µs per operation over all copies. In its best run, the hot site took 142 µs with background work, and 111 µs on its four loops. The medians were 0.11 ms for a read and 2.0 ms above the baseline for a transfer.
Cores at the peak of that run, of two per node:

| Node | Busy | Sessions | Node loop | Log | Compiler | Compaction | Cache loads | Audits | Collector |
|---|---|---|---|---|---|---|---|---|---|
| `r01-2`, the leader | 1.58 | 0.65 | 0.59 | | 0.08 | 0.07 | | 0.06 | 0.04 |
| `r01-1`, its mirror | 1.32 | 0.63 | 0.40 | 0.06 | 0.06 | | | | |
| `hq-1`, the standby | 1.16 | 0.07 | 0.25 | 0.13 | 0.07 | 0.08 | 0.26 | 0.09 | 0.03 |

Blank cells are under 0.02. These are percent of each loop's samples in f4d2e88d, on a shared Xeon:

| | Leader's sessions | Leader's node loop | Mirror's node loop |
|---|---|---|---|
| Sockets, polling and wake-ups, with TLS | 32 | 35 | 46 |
| Direct reads, with hints and the cache | 22 | | |
| Statements and commits of transfers | 24 | | |
| The leader's checks, locks and appends | | 25 | |
| Applying rows to the store and the caches | | 13 | 21 |

Below that the profile is flat: in 01aceca43, no compiled method has 2.5%. Interface calls that the compiler could not bind take 4% of the sessions and 5% of the node loop.

## Why the slowest are slowest

`perf` sampled the hot site's four cores in 01aceca43 at 3 kHz for 47 s, from the end of the ramp, on that shared machine. A period in which a loop never slept counted as a stall.

| Cause | Evidence |
|---|---|
| Collections | The leader's node loop had 72 stalls of over 6 ms, 1.2% of the time. Four of the twelve longest show the entry barriers of compiled methods, whose share in all stalls is eleven times the usual one. The leader allocates 200 MB/s, and collects every 4.5 s. |
| Cache loads near the peak's start | Each hot node collected about once a second for 5 to 10 s. The standby's load of tails allocated 190 MB/s, and in f4d2e88d its loop and log once waited 36 ms for memory. |
| The compiler | It takes 0.06 to 0.13 cores on each hot node throughout the peak, over a minute after the traffic began. What it compiles then is not known. When the loops are full, it waits, and so does the collector. |
| Replaced session loops | In three of the six runs of 7de3299e8, and in none of the three of f4d2e88d, a hot node's sessions show about half of their usual time. So the watchdog probably replaced a carrier, after a task of 8 ms of CPU time or a wait of 100 ms. Two of the three were overloaded. The task is not known. |

No stall near a second occurred; the longest busy period was 132 ms. The session loops' stalls there say little, since the generator sent in bursts.

## Changes

Shares are from profiles of f4d2e88d or 01aceca43 on the shared machine. No change was timed by itself.

| Change | What it removes |
|---|---|
| One lookup for a tail's pending writes, and one guard (865a92373) | **The cost of slices that was found.** A read of a tail built and probed a range for each month: 2.4% of the sessions' time and 14% of their allocation, and as much again in a block. |
| A repeated query string is compared with a sample, without the lexer (b2fb3f314) | Most of 4% of the sessions, with mixed forms |
| Numbers without intermediate objects; the role in a field; plain counters for durations; no poll before a read-only commit (01aceca43) | Parts of about 4% |
| A load of tails builds no key per parent and month (45b4a622c) | A quarter of that load's allocation |
| A site with many spans answers a round by its digest (9b816add1) | A round listed every slice of a site with one or two groups, several times: 4 to 6% of the node loops with mixed forms, on only three sites. |
| At most two blocks per 10 ms take the round for their age, and all after 1 s (the same commit) | A backlog made every block 25 ms old. That probably sent half of the mirror's blocks into the round on 41 sites. The price is a longer time in which a leader's crash can cost a guard. |
| The thread for a neighbor's calls has the loops' priority (97034df67) | With mixed forms it used 0.06 cores, and waited ten times as long for one. |
| The assistant starts at 32 waiting tasks instead of 8, and leaves the last 8 (the same commit) | It served 5% of the work, and lost its core up to 670 times a second. This rests on reasoning; check it first if `capacity` has regressed. |
| A block [reads another site beside the round](guarded-blocks.md#distant-reads) (e4c95d85b) | One round of latency |

With the first three, mixed forms on the shared machine went from a growing backlog at 0.90 and 0.93 cores of sessions to none at 0.79 and 0.84. Those are single runs.

## Tried or considered, without gain

| Idea | Result |
|---|---|
| `TypeProfileWidth=8` and `TypeProfileMajorReceiverPercent=60`, against the interface calls | One node, directly after its start, fell behind at 10,200/s and starved its compiler. A minute later its sessions took the same 0.54 cores as with the defaults. Both were still compiling. |
| The loops change cores, and so lose their caches | A wrong guess: each had migrated at most 15 times. |
| A load of tails that skips the old months | Not built. It would miss the parents that have only old rows, whose absent tail means "no rows". |
| A block's read at the mirror, with its guard sent afterwards | Not built. A write in between would cause 57P03 without a fault. |

## What stands in the way

1. A block costs a second round trip, an engine transaction and, at the mirror, a call. By the profiles, that was a fifth of a session loop with a third of the reads in blocks. The loop has only a tenth to spare.
2. The compiler's work at the peak. Log it with `-Xlog:jit+compilation,deoptimization=debug`.
3. The leader's node loop allocates 40 KB per transfer, and no site has over 7% of that.
4. Interactive and cross-region transfers, and remote reads with autocommit, cost what they did.
