# A short lack of memory made audits take over 20 s after a restart

- **Found by:** `muro check` with all 15 faults, seed 30011, on five sites of one node.
- **Symptom:** After `kill-all`, the five batch audits of 252,000 rows took 15 to 20.5 s, against 0.1 to 0.3 s before it. One passed its client's timeout, which is `CONNECTION_LOST`.
- **Cause:** After a restart all auditors begin at once, and their scans go to the same node. Each scan reserves 8 MiB to build column blocks, so a heap of 400 MB admits about ten.
  1. A scan that was refused this memory closed its blocks for good, and read the rest of its table as rows. For 44,000 rows of 4 kB, that is 336 rounds through the node loop, against six blocks.
  2. Those rounds took most turns of the node's one or two CPU permits. So the scans that held the memory ended late, and new ones were refused too.

  The original run had no trace. A build with a log line per block and round showed this after the same fault, with tables of that size.
- **Fix:** `RangeScanOperator` tests the memory after each round, and returns to blocks. Until then it queues behind the node's other tasks (`CpuPermit.deferToWaiters`).
  A scan that has released large buffers asks for their size again, so the limit still holds.
- **Rejected:** Reserving only during a build would leave the buffers that remain uncounted. Waiting for the memory would delay scans on an idle node, where open cursors may hold it.
- **Cost:** While both memory and permits are short, a task waits up to 5 s more in all, and sees a cancellation up to 1 s later.
- **Test:** `RangeScanMemoryTest`, `CpuPermitTest.deferringTaskFollowsEvenTheLongestTaskUntilItsTotalIsUsed`.

Five nodes on four cores of a busy machine were restarted, and then got 15 batch audits at once and no other load. All answers were equal.

| Build | Slowest audit in each run |
|---|---|
| Before | 19.9 and 30.3 s |
| With the return to blocks | 15.0 and 13.6 s. In a third, traced run of 13.2 s, building all blocks took 1.3 s, and the row rounds read 1.8 GB. |
| And with the deferral | 6.5 and 8.2 s |

**The check can still fail.** With five nodes and all clients on four cores, audits still passed 20 s after `kill-all`. In a traced run, the wide table was then read in 11 rounds of rows instead of 292.
The time went into building blocks with about a tenth of a core. A resumed rewrite wrote above the audits' timestamps, so [each built its own](check-misses-time-limits.md). That is a lack of CPU time.

## The rewriter's `NO_RECOVERY` in the same run

The rewriter was not stuck. Its first call began 93 ms before the checker recorded the fault's end, so its success after 35 s did not count. Its second took 28 s, and ended 66 s after the fault.
Both rewrote 208,000 rows, which had taken 13 s before the restart. The checker is unchanged. The rewrites' duration is [a lack of CPU time](slow-index-after-restart.md).
