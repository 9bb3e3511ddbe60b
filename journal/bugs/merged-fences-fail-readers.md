# A reader got 40001 after many fences (partly fixed)

- **Found by:** reading the documents; reproduced in the simulator.
- **Cause:** Beyond 64 fences, a group merged the oldest into one over all its keys, which no longer spared the snapshots between
  them. With a dropped table among them, it spared none.
- **Fix:** It merges into one only fences well below its collection threshold, where no snapshot is. Beyond 1,024 it merges two successive fences
  of one kind. Those of dropped keys keep their spans. Those that spare snapshots take the lower bound, so the pair is the one with the closest bounds,
  and never encloses the threshold. So the oldest snapshot outlasts any number of fences.
- **Still open:** Another snapshot fails if it began between the two closest of over 500 later fences. To tell it from one with an outdated catalog,
  a group needs the bound of every version, and the list is rewritten with each fence and sent to mirrors. Merging with the higher bound would serve outdated catalogs.
- **Test:** `OpenSnapshotTest` and `SchemaFencesTest`, whose `snapshotBetweenCloseFencesOutlastsManyOthers` is an expected failure.
