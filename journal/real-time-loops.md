# Real-time priority for the loops, again

## Problem

On `region`, home read p99 was 6 to 78 ms. A scheduler trace of 20 s at the hot site's peak, on a machine that also ran builds, showed where one node's loops lost their time:

| ms in 20 s | Node loop | Session loop |
|---|---|---|
| Runnable for over 1 ms behind the session assistant | 942 | |
| Behind compaction | 598 | 847 |
| Behind the collector | 147 | 583 |
| Behind the store writer, cache loads, the compiler, audits and column blocks | Over 140 | 1,122 |
| Asleep for over 3 ms, or uninterruptibly, and woken while a compaction thread ran | 1,100 | |

Starved background threads had left idle priority, so each kept a core for a tick of 4 ms. Safepoints took up to 250 ms to begin.
[The priority had been removed](background-budget.md#real-time-priority) after a test without audits or compaction, which had nothing to preempt.

## Result: off by default

**No gain is proven**, so the priority needs `-Dmuro.realTime=true`. The comparison must be repeated on a quiet machine.

The rig had three sites of 732,000 accounts on ten cores. A polling C client sent payday's mix at 20,400/s to the hot site's two nodes, and checked only errors and row counts.
Builds and tests used the machine's other cores and its disk. Figures are p99 in ms above the baseline, for home reads and home transfers.

| Comparison | Off | On | Conditions |
|---|---|---|---|
| `chrt` from outside, 21 s each | 67; 255 | 1.2; 15 | Not alternated. Steal was 5% against 0.5%, and the first run was still compiling. |
| The same processes, 30 s with audits | | 1.2; 10.5 | After over five minutes of traffic in all. No run without the priority followed. |
| The first version, alternating runs of 24 s with audits | 3.1, 271, 131; 37, 1,617, 62 | 208, 76; 167, 2,311 | Load average about 80. Transfers stalled for seconds beside idle cores, probably on the disk. |
| The same, switched every 5 s for 118 s on new data | 63; 77 | 173; 158 | Load average 126, steal 3.9% |
| The present version, switched likewise | | | No result: with 7% steal the site did not keep up. |

The first version gave the priority up after 200 ms at 95% of a core, and ran the collector at niceness 0. So a loop lost its core when it had a backlog to drain.
That is my explanation of the fourth row, and it is not verified. The priority now lasts for 2 s of saturation.

**The JVM has a priority inversion of its own.** In one profile the node loop spent about 115 ms in `SharedRuntime::handle_wrong_method`, apparently behind a compiler thread that it had preempted.
`TaskProgress` therefore suspends the priority within 10 ms of a task's start. The session loop's watchdog already did so.

## Other causes of the tail

Two runs on `region`, neither on a quiet machine, had home read p99s of 458 and 37 ms. The second had the first version of the priority, and its generator's timer lagged by 17 ms.

| Cause | Evidence | Outcome |
|---|---|---|
| The hot site's second node follows most other regions | It held 14 replicas beside a mirror of 520 MB, and its resident spans were limited to 548 MB. Applying deltas then read RocksDB for 42% and 25% of its node loop's time, about half of that in the files' filters. Compaction never caught up. | Open. The followers' rows need about 130 MB per region, or the log must carry the resulting rows. |
| Collections run back to back | A young cycle takes 0.2 s on a quiet node and 0.5 to 2 s at the peak. ZGC then starts the next with half of the heap free. Cycles covered 33% of the leader's time, and 48% of the reads over 2 ms. | Open |
| Compiled code is discarded | After 67 collections a node had 9,700 compiled methods, in half of its largest code size. With `NmethodSweepActivity=0` another had 18,900. | Kept, since a standby must not lose the warm-up's code. The gain in latency is not measured. |
| The node loop waits for `RowHintDeriver`'s monitor | 1 to 2 ms three times in 13 s, and up to 30 ms under overload | The background thread no longer takes it. Not timed. |
| A mirror's load decodes and encodes each resident page | 83 to 98 ms of CPU for 61 MB, the best of four passes in three alternating runs | Whole pages are copied: 40 to 66 ms |
| Entry barriers of compiled methods | 1.2% of the loops' samples | Smaller than I had guessed |

| Tried and removed | Result |
|---|---|
| `ZAllocationSpikeTolerance=1` | The hot node loops had allocation stalls of 7 and 29 ms during the measurement. |
| Two fixed young workers (82b24fd0, 8b6521c6) | With real-time loops, the leader ran 5, 4 and 5 cycles in 22 s instead of 7 and 7. Not alternated, and not measured without that priority. |

Idle polling was not compared on against off. The loops' profile stays flat: apart from system calls, no method has over 3.3% of the samples.
