# A restore wrote an uncommitted bulk load at forbidden sites (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** a bulk load of a table with allowed sites was rolled back while the cluster archived. A restore of that archive wrote the load's rows to the disk of a forbidden site, and then cleared them.
- **Cause:** a load commits its rows to reserved key spaces before any catalog names them. A backup must keep them, since the load may commit later. The restore takes the allowed sites from the backup's catalogs, so these keys had none.
- **Fix:** the restore omits the reserved key spaces that no catalog up to its time has, from the snapshot and from the changes. It cleared them at its end anyway.
- **Cost:** the job's owner writes the snapshot's files that overlap such a key space itself, one at a time, so that the import's message stays as it is.
- **Test:** `PlacementConstraintTest.restoreKeepsTheConstraintOrReportsItsLoss`.
