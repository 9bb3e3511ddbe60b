# Real-time priority for the loops

## Problem

Linux's fair scheduler lets even a thread at idle priority keep a core until the next tick of 4 ms. A transfer passes about ten wake-ups on three nodes.
At the hot site's peak, scheduler traces showed each node loop runnable for over 1 ms in 2 to 6% of the time, behind audits, the collector, the compiler and the store writer.

The priority was [removed twice](#earlier-trials), since no comparison had shown a gain. None had run on a quiet machine with audits.

## The comparison

`region` on an otherwise idle machine, with 20,400 operations/s at the hot site and audits. The settings were switched from outside every 4 s, in the same processes, three times each.
Figures are each window's p99 in ms above the baseline, over all sites.

| Setting | Home read | Home transfer | Cross-region transfer |
|---|---|---|---|
| Fair scheduler | 2.3, 0.9, 2.1 | 15, 9.3, 44 | 11, 8.3, 32 |
| With idle polling | 1.6, 2.5, 2.5 | 11, 15, 18 | 9.9, 11, 15 |
| With a thread per core that wakes every 0.4 ms, to force rescheduling | 3.7, 1.5, 2.3 | 19, 16, 13 | 17, 14, 14 |
| With appends every 0.6 ms instead of 1.5 | 2.3, 1.2, 2.1 | 15, 9.8, 15 | 15, 9.6, 11 |
| **Loops and the log's thread at real-time priority** | 2.2, 0.9, 0.6 | **9.8, 7.9, 5.8** | **9.4, 9.2, 5.2** |

On a smaller cluster, a niceness of −20 left the loops waiting for 1.0 to 2.5% of the time, against 2.4 to 4.6%. With real-time priority, no loop waited for 1 ms.

### Confirmation

A second comparison used the finished code, with five alternating windows of 4 s per setting. Figures are p99 in ms above the baseline, pooled over the windows.

| Setting | Home read | Home transfer | Interactive | Cross-region transfer | Home transfer, each window |
|---|---|---|---|---|---|
| Fair scheduler | 2.6 | 14.6 | 19.5 | 16.5 | 14, 9.2, 9.7, 12, 54 |
| **Real-time priority** | 0.8 | 8.3 | 11.1 | 9.9 | 7.6, 5.2, 4.2, 7.8, 58 |
| With appends every 0.7 ms too | 0.5 | 5.9 | 8.8 | 6.1 | 5.1, 4.2, 5.5, 7.4, 6.6 |

The last row also lowered the median transfer from 1.8 to 1.3 ms. It is not adopted, since the cost of its extra syncs was not measured, and its p99 is within the windows' spread.

Whole runs of `region` agree, but other changes and the host's speed differ between them. None missed an operation.

| Run | Home read | Home transfer (interactive) | Cross-region transfer (interactive) |
|---|---|---|---|
| Fair scheduler, at ed0f813c | 2.8 | 16 (24) | 19 (58) |
| Fair scheduler, at 9deb7de9, on a host that was 1.3 times slower | 4.3 | 28 (39) | 26 (63) |
| Real-time priority | 0.7 | 6.4 (9.3) | 7.1 (11) |

In that last run the hot site used about 115 µs per operation with audits and background work, against a goal of 45. About 40% of it is in the kernel.

### Safepoints

The priority also lets the background threads leave idle priority. Under the fair scheduler, safepoints of the hot leader and its follower took 125 to 280 ms to begin, three times in one run.
My explanation, not verified, is a Java thread at idle priority behind a flush, while a poller kept the other core from taking it.

## Priority inversions

**The JVM has spin locks.** My first version had three priorities. Within four minutes a node hung for good: the governor's thread spun in `ZLiveMap::reset`, on the core of the session loop that it had preempted.
The sleep of 1 µs in that spin expires before a real-time thread blocks.

| Rule | Why |
|---|---|
| All real-time threads have one priority, under round robin. | A spinning thread then yields to a real-time holder, after 100 ms at the latest. |
| The governor and the session loop's watchdog are never real-time. | They demote a thread that spins on a holder under the fair scheduler, within 10 to 20 ms. |
| The priority ends after 1 s of saturation, by elapsed time. | Saturated loops also starve the governor. |

### Both loops spin

I had guessed that this would not happen. A profile of payday on `deep` showed the hot leader's node loop and its session loop in `SharedRuntime::handle_wrong_method` for 886 and 906 ms.
A compiler thread had invalidated a method that both call, and was preempted before it unlinked it. With both cores taken, the governor could not demote them until the kernel's reserve for
ordinary threads, after about 0.95 s. That run had two stalls of this length, both within 20 s of reaching the peak, when most methods are replaced.

`InversionBreaker` is a thread of the same priority that demotes the others for 20 ms whenever it wakes up 10 ms late. Round robin gives it a core within 100 ms.

| Two real-time threads spin on a flag of a background thread, on two cores of a shared machine | Stall, ms |
|---|---|
| Before, 12 times | 921 to 951 |
| The breaker, with the governor restoring the priority at once, 12 times | 43 to 171, and twice 945, probably while it linked a lambda |
| The breaker, with 20 ms of demotion and no lambda, 24 times | 19 to 115, mean 62 |

| Not built | Why |
|---|---|
| A breaker of a higher priority | It could spin on a loop that it has preempted, as above. |
| `SCHED_DEADLINE`, whose budget would bound that spin | Linux refuses it to a pinned thread. |
| A CPU timer whose signal handler is `sched_yield` | It should give about 20 ms, for a signal handler in the JVM. |

## Earlier trials

These ran on ten cores of a machine that also ran builds and tests. Figures are p99 in ms above the baseline, for home reads and home transfers.

| Comparison | Off | On | Conditions |
|---|---|---|---|
| `chrt` from outside, 21 s each | 67; 255 | 1.2; 15 | Not alternated. Steal was 5% against 0.5%, and the first run was still compiling. |
| The same processes, 30 s with audits | | 1.2; 10.5 | After over five minutes of traffic in all. No run without the priority followed. |
| The first version, alternating runs of 24 s with audits | 3.1, 271, 131; 37, 1,617, 62 | 208, 76; 167, 2,311 | Load average about 80. Transfers stalled for seconds beside idle cores, probably on the disk. |
| The same, switched every 5 s for 118 s on new data | 63; 77 | 173; 158 | Load average 126, steal 3.9% |
| The second version, switched likewise | | | No result: with 7% steal the site did not keep up. |

[A still earlier test](background-budget.md#real-time-priority) had no audits or compaction, and so nothing to preempt.
The first version gave the priority up after 200 ms at 95% of a core, and ran the collector at niceness 0. So a loop lost its core when it had a backlog to drain.
That is my explanation of the fourth row, and it is not verified.

In one profile the node loop spent about 115 ms in `SharedRuntime::handle_wrong_method`, apparently behind a compiler thread that it had preempted.
`TaskProgress` therefore suspends the priority within 10 ms of a task's start. The session loop's watchdog already did so.

## Other causes of the tail

Two runs on `region`, neither on a quiet machine, had home read p99s of 458 and 37 ms. The second had the first version of the priority, and its generator's timer lagged by 17 ms.

| Cause | Evidence | Outcome |
|---|---|---|
| The hot site's second node follows most other regions | It held 14 replicas beside a mirror of 520 MB, and its resident spans were limited to 548 MB. Applying deltas then read RocksDB for 42% and 25% of its node loop's time, about half of that in the files' filters. Compaction never caught up. | Open. The followers' rows need about 130 MB per region, or the log must carry the resulting rows. |
| Collections run back to back | A young cycle takes 0.2 s on a quiet node and 0.5 to 2 s at the peak. ZGC then starts the next with half of the heap free. Cycles covered 33% of the leader's time, and 48% of the reads over 2 ms. | [Its rule was changed](collection-frequency.md). |
| Compiled code is discarded | After 67 collections a node had 9,700 compiled methods, in half of its largest code size. With `NmethodSweepActivity=0` another had 18,900. | Kept, since a standby must not lose the warm-up's code. The gain in latency is not measured. |
| The node loop waits for `RowHintDeriver`'s monitor | 1 to 2 ms three times in 13 s, and up to 30 ms under overload | The background thread no longer takes it. Not timed. |
| A mirror's load decodes and encodes each resident page | 83 to 98 ms of CPU for 61 MB, the best of four passes in three alternating runs | Whole pages are copied: 40 to 66 ms |
| Entry barriers of compiled methods | 1.2% of the loops' samples | Smaller than I had guessed |

| Tried and removed | Result |
|---|---|
| `ZAllocationSpikeTolerance=1` | The hot node loops had allocation stalls of 7 and 29 ms during the measurement. |
| Two fixed young workers (82b24fd0, 8b6521c6) | With real-time loops, the leader ran 5, 4 and 5 cycles in 22 s instead of 7 and 7. Not alternated, and not measured without that priority. |

The loops' profile stays flat: apart from system calls, no method has over 3.3% of the samples.
