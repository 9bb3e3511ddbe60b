# The console shows no last backup after an archive is cancelled

- **Found by:** the tester of the console.
- **Symptom:** The age of the last backup was "None".
- **Cause:** It came from the job's checkpoint, which a finished job discards.
- **Fix:** Each round also stores its checkpoint under a key that outlasts the job.
- **Test:** `ArchiveHealthTest.cancelledArchiveKeepsItsRecoveryPoint`.
