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
