# An archive is shown as healthy, but its later times cannot be restored

- **Found by:** the testers of backups, of libraries and of membership.
- **Symptom:** The job ran without an error after its directory was absent for seconds, after `muro recover`, and while a write hung. A start directly after a cancellation succeeded without any job.
- **Cause:** Each write created the directory, and a round never checked what it continued. Writes had no timeout. The start took a reverting job for a running one.
- **Fix:** Only a job's first snapshot creates a location. `ArchiveAudit` checks the previous manifest in each round and the rest of the chain in passes; if the chain is broken, the job takes a new snapshot. A snapshot whose lock is gone starts again.
  Accesses time out (`LocationThreads`). The reader of `muro.jobs` derives an error from the checkpoint's age, which needs no working owner. A start waits for a reverting job, refuses a paused one, and returns once the archive has reached the time of the call.
- **Cost:** A round makes about six more requests to the location, besides up to 0.2 s of checks that download 128 KiB/s, and one more read in the system group.
- **Test:** `ArchiveHealthTest`, `HungLocationTest`.
