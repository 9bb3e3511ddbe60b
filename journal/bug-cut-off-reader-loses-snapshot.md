# A reader whose site was cut off can get 40001

- **Found by:** reading the documents; reproduced in the simulator.
- **Symptom:** Its next query fails if the partition lasted over 40 s, or if what it reads was dropped meanwhile.
- **Cause:** The other nodes can't tell its node from a dead one, and collect the versions.
- **State:** Open. Keeping all versions while any node is unreachable would fill the disks in a long outage, and so stop the
  majority's writes, against P5. Any finite limit leaves the case. Another SQLSTATE would only hide it from retry loops.
- **Test:** `OpenSnapshotTest.snapshotOutlastsALongPartitionOfItsOwnSite`, an expected failure.
