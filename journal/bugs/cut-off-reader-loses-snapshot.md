# A reader whose site was cut off can get 40001

- **Found by:** reading the documents; reproduced in the simulator.
- **Symptom:** Its next query failed if the partition lasted over 40 s, or if what it reads was dropped meanwhile.
- **Cause:** The other nodes can't tell its node from a dead one, and collected the versions.
- **Fix:** Each node pins, for an unreachable peer, the oldest timestamp that the peer could read when it was lost. That lasts for 30 minutes,
  and only while the disk has spare space.
- **Cost:** No old version is collected in the first 30 minutes of any node's outage.
- **Dropped data:** `OutageRetention` keeps it for the same 30 minutes, which covers `DROP`, `TRUNCATE` and automatic rewrites. It gives way if any disk
  lacks spare space, since `DROP TABLE` is the remedy for that, and if no table is left, since a restore waits for the clearing. `BlockedWorkTest` shows it.
- **Still open:** Longer partitions and nearly full disks. Keeping all versions would fill the disks in a long outage, and so stop
  the majority's writes, against P5. Any finite limit leaves the case. Another SQLSTATE would only hide it from retry loops.
  Reading the site's own copies would not do either, since a site has only some fragments.
- **Test:** `OpenSnapshotTest.snapshotOutlastsALongPartitionOfItsOwnSite`. `snapshotOutlastsALongPartitionWhileDiskSpaceIsLow` is an expected failure.
- **Attempt:** Without both limits, the expected failure passed. But nearly full disks then freed no version while any node was unreachable, so their writes could not resume:
  `VersionCollectionTest.unreachableNodePinsNoVersionsOnNearlyFullDisks` failed. The majority can't tell the two cases apart, so it was undone.
