# Some slow leaders keep their groups (open)

- **Found by:** a review of the documented limits.
- **Symptom:** A leader kept its group for 30 s while it stalled for 120 of every 170 ms, or while its syncs took 600 ms in two of every three seconds.
- **Cause:** `HealthMonitor` counts only stalls of 150 ms, and only a series of slow syncs that lasts 2.5 s, [so that a compaction moves no leader](../gray-failures.md).
- **Fix:** Not attempted.
- **Test:** `GrayFailureTest.leaderWithManyShortStallsHandsOver` and `leaderWithSomeSlowSyncsHandsOver`.
