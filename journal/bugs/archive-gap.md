# A continuous archive has a gap after a pause or an outage of the system group

- **Found by:** reading, and then reproduced in the simulator.
- **Symptom:** The job is paused for over a minute, or the system group has no leader for that long. The job then takes a new snapshot, and the times in between cannot be restored.
- **Cause:** Only the job's running attempt pinned its versions. A failed write of its error ended the attempt, a pause has none, and a restarted owner cannot read its checkpoint during the outage.
- **Fix:** The attempt continues if the error cannot be stored. `VersionPin` also pins each unfinished job's checkpoint at the system group's leader and at former owners. A node that has just started
  pins all versions until it has read the jobs. Each pin ends after a stall of 15 minutes, like the job.
- **Cost:** After a node's restart during an outage of the system group, no group collects versions until that ends, or for 15 minutes. A paused job keeps versions for as long.
- **Still open:** A stall of over 15 minutes ends the job, as `ArchiveHealthTest.archiveOutlastsALongOutageOfItsLocation` shows. Keeping versions until the disks run low was not tried.
- **Test:** `ArchiveOutageTest`, `ArchiveHealthTest.pauseLeavesNoGapAndIsNeverHealthy`.
