# A cut-off site whose machines all rebooted refuses stale reads

- **Found by:** reading the documents; reproduced in the simulator.
- **State:** Open, and no fix keeps P6. After the reboots, only wall clocks can tell how long the machines were off. If they were
  set back, a copy of any age would pass as young.
- **Test:** `OpenSnapshotTest.cutOffSiteServesStaleReadsAfterAllItsMachinesRebooted`, an expected failure.
