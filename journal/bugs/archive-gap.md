# A continuous archive had a gap after a pause or an outage (fixed)

- **Found by:** reading, and then reproduced in the simulator.
- **Symptom:** The job is paused for over a minute, or the system group has no leader for that long. The job then takes a new snapshot, and the times in between cannot be restored.
- **Cause:** Only the job's running attempt pinned its versions. A failed write of its error ended the attempt, a pause has none, and a restarted owner cannot read its checkpoint during the outage.
- **Fix:** The attempt continues if the error cannot be stored. `VersionPin` also pins each unfinished job's checkpoint at the system group's leader and at former owners. A node that has just started
  pins all versions until it has read the jobs.
- **Second fix:** The job and all pins still ended after a stall of 15 minutes, and the archive stayed down until an operator started it. Now no error ends an archive that has had a snapshot.
  `StallPolicy` keeps its versions for a day, unless a disk runs out of spare space; the job then takes a new snapshot by itself. A paused job had kept dropped tables for ever, so `DROP TABLE` freed no disk; that hold
  now ends with the pin, and an attempt checks that it still has it. `muro.jobs` and the metrics no longer show the last time of a chain that the archive has found broken.
- **Cost:** After a node's restart during an outage of the system group, no group collects versions until that ends, or for 15 minutes. A stalled archive keeps versions for up to a day, which takes space and slows the reads of hot rows.
  A gap remains after that day or with full disks, since the alternative is to stop the bank's writes.
- **Test:** `ArchiveOutageTest`, and in `ArchiveHealthTest`: `pauseLeavesNoGapAndIsNeverHealthy`, `archiveOutlastsALongStall` and the two cases after it. `StallPolicyTest` has the time limits.
