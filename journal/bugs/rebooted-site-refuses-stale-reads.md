# A cut-off site whose machines all rebooted refuses stale reads

- **Found by:** reading the documents; reproduced in the simulator.
- **Why no fix keeps P6:** Compare two runs. In one, the machines are off for a second. In the other they are off for a day, and
  their wall clocks come back a day behind. Disks, uptimes, wall clocks and messages at the site are equal, so it answers alike.
  In the second run, an answer exceeds any `muro.max_staleness` below a day.
- **Review:** A second engineer found no way around this. The protocol carries no client's time, and `muro.max_staleness` has no unbounded value.
  The times of files and certificates come from the same wall clock.
- **Test:** `OpenSnapshotTest.cutOffSiteServesStaleReadsAfterAllItsMachinesRebooted`, an expected failure.
- **Attempt:** `FreshnessArchive` dated its proofs by the wall clock if no machine had kept its uptime. The expected failure then passed, but `rebootedSiteDoesNotTrustItsWallClocks`
  was served from a copy of 35 s ago under a limit of 25 s. It was undone.
