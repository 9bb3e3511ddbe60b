# Collections and cache loads at the peak

## Problem

On a 2.8 GHz Xeon, one quiet run of `region` at 0c2ac4b6 saturated the hot site, with a home read p99 of 1.4 s. The session loop of the node with the mirror had a backlog, but got
only 53 to 72% of its core. Young collections took 7 to 11% of a core, old ones 12 to 16% while they ran, compaction up to 18%, and the pool that loads resident spans 9 to 12% for the last 40 s.
Young cycles covered half of the time, and started with half of the heap free.

## The collector's rule

`-Xlog:gc+director=debug` on a hot leader showed why. With a dynamic number of workers, ZGC assumed 820 MB/s, where its own other estimate was 215 MB/s. It then divided the time until the heap is full
by 1.55, for the rate's deviation. So 1,020 MB of free heap counted as 0.8 s, the duration of one cycle at idle priority.

A node of up to four cores has one worker per generation anyway, so it now runs with `-XX:-UseDynamicNumberOfGCThreads`.
These are runs of 24 s on three sites, with 14,000 operations/s at the hot site and audits:

| Rule | Young cycles at the mirror; at the leader | Home read p99, ms | Conditions |
|---|---|---|---|
| Dynamic | 17; 23 | 34 | The mirror was loading. |
| Dynamic | 7; 7 | 9.1 | A profiler was attached. |
| Static, with the next section's change | 2; 4 | 2.3 | After a restart |
| The same | 2; 5 | 2.4 | The next run |

**The runs do not isolate the gain.** They were not alternated, and in the first two the hot site also served another region's rows locally.
The static rule had no allocation stall in these two runs, but stalls of up to 385 ms earlier after the restart. The dynamic rule's longest was 129 ms, load included.

## Cache loads

A load starts at one read per 32 KiB, sixteen times earlier than it repays, in order to precede a peak. At a peak, further spans cross that threshold just when no CPU time is left.
While the background budget is constrained, a load now needs one read per 4 KiB, and a standby's weights don't count. It was not timed by itself, and which spans the run above loaded was not recorded.

## Open

| Cost | Evidence |
|---|---|
| A mirror's chunk is copied several times on its way to the socket. | While the mirror loaded, its batches were 19% of the leader's allocation, and the copies of pages 5%. |
| `AbsenceFilters` scans outside the background budget. | 10 to 26% of a core for over 20 s, on the three-site cluster only |
| Patching a column block decodes and encodes it whole. | Audits and block upkeep were 20% of the leader's allocation. |

## What a cycle costs

In 40 s of a quiet `region` run, the hot leader and its nearest follower each ran 22 young cycles. Home transfers that began within 60 ms of the start of a marking or relocation at those nodes or the mirror
had a p99 of 30 ms above the baseline, and the others 13 ms. Each such start makes the loops pass the entry barrier of every compiled method, about 25 ms of CPU time in all. So the number of cycles matters, not their length.

| Cause of cycles | Change; none was timed by itself |
|---|---|
| A soft limit of 70% on every node. The heap then grew at the peak, and page faults took 11 and 22% of the leader's core in two seconds. | The heap starts whole, and yields only what the hints take. |
| At idle priority a cycle took 0.3 to 1.5 s instead of 0.06 to 0.1 s, and ZGC starts the next one earlier by that much. | Beside real-time loops, the young collector has ordinary priority. |
| The mirror loaded a span for 7 s as the peak began, in chunks of 512 KiB. Their copies need ZGC's medium pages. | Chunks of 96 KiB, unless the leader has a backlog. |
