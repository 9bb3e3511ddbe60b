# A recovery's marker aborted a later batch during an upgrade (fixed)

- **Found by:** the tester of the operator's tools as a lead; then shown on real processes.
- **Symptom:** the new `muro recover` recovered nodes of protocol 8. A batch that began afterwards failed during the rolling upgrade, as "aborted by a recovery from lost data". Another call completed it, with each row once.
- **Cause:** those nodes leave the [markers](recover-revives-ended-jobs.md) in place, and the first upgraded node applied them to all unfinished jobs.
- **Fix:** before version 9 is active, the plan also moves the counter of job identifiers to a new range, and a marker covers only the jobs below it.
- **Rejected:** a job's start time, which a wrong clock could move out of the marker's reach. Omitting the markers for old members, since a node that was upgraded during the outage cannot register that.
- **Cost:** after such a recovery, job identifiers are 1,000,000,000 higher.
- **Test:** `JobAbortMarkersTest`.
