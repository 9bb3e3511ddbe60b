# Some slow leaders kept their groups

- **Found by:** a review of the documented limits.
- **Symptom:** A leader kept its group for 30 s while it stalled for 120 of every 170 ms, or while its syncs took 600 ms in two of every three seconds.
- **Cause:** `HealthMonitor` counted only stalls of 150 ms, and only a series of slow syncs that lasts 2.5 s, [so that a compaction moves no leader](../gray-failures.md).
- **Fix:** It also keeps the share of the time that stalls of 60 ms or more, and slow syncs, have taken, with a memory of 10 s. Above a half, the next one makes the node degraded.
  Above a quarter it is suspect, so nodes with a common cause keep their leaders.
- **Cost:** After long slowness, a node stays suspect for up to 14 s, and does not count toward the healthy quorum that another leader needs to hand over.
- **Test:** `GrayFailureTest.leaderWithManyShortStallsHandsOver`, `leaderWithSomeSlowSyncsHandsOver` and `leaderStaysWhenAllNodesHaveManyShortStalls`.
