# A node did not start after its fourth corruption

- **Found by:** reading.
- **Symptom:** With three quarantined copies, a node that found corruption again refused to start, however much space was free.
- **Cause:** A fixed limit, meant for a failing disk. Forced recoveries and restored backups also use the quarantine.
- **Fix:** Only the free space limits the copies, as for [any full disk](../../docs/guide/repair.md#full-disk).
- **Rejected:** Deleting a copy once the node has caught up. After an accepted loss, it can hold the only record of acknowledged updates.
- **Cost:** A disk that keeps corrupting data is copied to until it is full or replaced.
- **Test:** `QuarantineLimitTest`.
