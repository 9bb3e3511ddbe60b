# Audits beside the tellers

## Problem

The hot site has no spare CPU on payday. It was meant to read no chunks, but its profile still had query threads and block upkeep.
The rig was one virtual machine: a hot site of one core at 3,000 operations/s, and three sites of two cores.

| Cost at the hot node | Cause | Change |
|---|---|---|
| Plans, reports, broadcast pages | A busy copy still belonged to each stage. | It is left out of the query. |
| The first audit after a quiet minute | Loads were known only from queries. | The site's utilization from the statistics is the default. |
| 2.4% of a core for blocks that nobody read | Blocks lived for a day. | A table's blocks are dropped once upkeep since the last scan has cost as much as a rebuild. |
| A part of that, on every node | Upkeep listed every block's changed keys five times a second. | It lists three keys per write. |

Both load meters also counted compilation and collection that a query had caused, and the planner's counted the query itself.
They now share one clock of Java threads less query threads. The planner applies the scheduler's rule, so it prices the copies that are read.

## Results

Milliseconds of CPU in 20 s at the hot node; single runs.

| | Query tasks | Block upkeep | Wide-area MB of queries in 120 s |
|---|---|---|---|
| Before | 164 | 488 | 28.9 |
| Busy nodes left out; blocks dropped after one write per 4 rows | Under 18 | 364 | 8.5 |

I had guessed 7 µs for a recorded and patched write. It was about 18 µs against 0.7 µs to build a row, so the blocks stayed far too long. In a later
profile of two hot nodes at the full peak, queries and blocks together were 0.3% of the samples or less. The limit is now one write per 12 rows.
That change and the cheaper listing were not measured singly.

At the other sites, a wall-clock profile had tasks in the throttle's pause for 23 to 31% of their time, reading blocks for 17 to 28% (half of
it patching), and waiting for a view for 13%. Tellers preempt tasks anyway, so the throttle's target rose from 65 to 80%. Audits at the peak
took 2.4 to 4.1 times their idle time before that and the later changes of [audit-speed.md](audit-speed.md), and 1.7 to 2.5 times after. The later idle
times were themselves up to 34 ms higher, probably because the hot node still counted as busy; against the earlier ones the ratios are 1.7 to 3.0.

A trial balance takes 233 ms at the peak and 106 ms on an idle cluster. By the code, it waits for the cross-region commits in flight,
and a follower then for its leader. Skipping the wait in the snapshot's round would only move it to the view, so that was not built.

## The miss

[The earlier measurements](measurements-before-0.6.0.md#beside-the-tellers) have the p99s. Home reads meet the limit, and classes that cross a link miss it in two of three runs.
The cause is not established. Candidates are the pacer, which finds a link's rate by causing a queue, and the emulator, which shared cores with the tasks.
The report also counts an operation as concurrent with an audit if they overlap at all, which puts more of the slow ones there. In the unlisted warm-up run,
one audit took 7 s, and the p99 of cross-region transfers during audits was 104 ms.

Two runs of 7 × 2 nodes on one machine say little. At 17,000/s, stalls put the home read p99 at 98 ms between audits and 136 ms during them.
At 34,000/s the cluster was overloaded throughout.
