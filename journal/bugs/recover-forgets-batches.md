# `recover` forgot complete batches without a report (fixed)

- **Found by:** the tester of the fix for [copies from before a restore](recover-serves-rows-from-before-restore.md).
- **Symptom:** the only copy of the system group was from before a restore, and all rows remained. `recover` exited with 0, and a batch that had been complete before the backup charged its fee again.
- **Cause:** the records of batches are in the system group, and a restore writes them there, so records of any age can lie in its loss window. The plan mentioned only the catalog and settings.
- **Fix:** the plan compares that copy's catalog with the surviving one. A restore in between is a finding, with exit code 3. Any other loss in the system group prints that the batches which began in its window are forgotten.
  The next reserved key space, which a restore also writes there, is now raised above the catalog's tables; no test covers that.
- **Limit:** the lost names are unknown, so their calls are not refused. Recording each name in the catalog, which all nodes cache, would make a batch wait for open schema changes; that was not built.
- **Test:** `LossWindowTest.restoreInTheSystemGroupsWindowIsReported`.
