# A reader got 40001 after many fences

- **Found by:** reading the documents; reproduced in the simulator.
- **Cause:** Beyond 64 fences, a group merged the oldest into one over all its keys, which no longer spared the snapshots between
  them. With a dropped table among them, it spared none.
- **First fix:** It merges into one only fences well below its collection threshold, where no snapshot is. Beyond 1,024 it merged the two with the closest bounds.
  That protected the oldest snapshot, but failed one that began between those two, which a burst of 20 s could cause.
- **Second fix:** To tell such a snapshot from one with an outdated catalog, a group needs the bound of every version, but not its exact spans. Beyond 1,024 fences, the oldest
  now keep their bounds and get one covering span. Bounds are merged only beyond 16,384, which is a stated limit. A merged fence with many spans covers their range instead of all keys, so the churn
  of temporary tables does not reach older tables.
- **Rejected:** Merging with the higher bound would serve outdated catalogs. Raising the reader's version at its gateway would also pass the fences of cleared tables.
- **Cost:** The list is rewritten with each fence and sent to mirrors. It grows by about 30 bytes per fence while an old snapshot is open.
- **Test:** `OpenSnapshotTest` and `SchemaFencesTest`.
