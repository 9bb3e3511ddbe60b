# A reader got 40001 after 64 fences

- **Found by:** reading the documents; reproduced in the simulator.
- **Cause:** Beyond 64 fences, a group merged the oldest into one over all its keys, which no longer spared the snapshots between
  them.
- **Fix:** It merges only fences below its collection threshold, where no snapshot is. A reader still fails after 1,024 fences of
  one group, since the list is in memory and needs a bound.
- **Test:** `OpenSnapshotTest.snapshotOutlastsManyFencesAfterADropOfOtherKeys`. `snapshotOutlastsAnyNumberOfFences` is an expected failure.
