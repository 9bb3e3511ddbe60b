# A stale read's time exceeded its bound after a restart of all nodes

- **Found by:** the tester who checked recorded histories.
- **Symptom:** Reads with a bound of 5 s were marked 24 s old. They lacked no update that was older than the bound.
- **Cause:** A new leader answered a poll before its first ceiling was replicated. That proved the copy young, but left its closed
  timestamp from before the outage, which was reported.
- **Fix:** An old timestamp makes the gateway try a fresh snapshot first. If that is unavailable, it reports the start of the
  bound, for which every read is proven.
- **Test:** `OpenSnapshotTest.reportedTimeIsWithinTheBoundAfterAllNodesRestarted`.
