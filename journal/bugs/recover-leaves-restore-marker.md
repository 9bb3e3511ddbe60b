# `recover` kept the mark of a restore without its job (fixed)

- **Found by:** the tester of the operator's tools. The fix of [a restore that outlasted `recover`](recover-continues-restore.md) caused it.
- **Symptom:** after the recovery, all schema changes and backups got 55006, and `muro.jobs` had no restore to cancel.
- **Cause:** the catalog came from the newest cache, and the jobs from an older copy of the system group. Only a job removes the mark.
- **Fix:** the system group's leader starts a restore job without a payload if it finds the mark without a job. That fails, and like any failed restore empties the cluster. Removing the mark offline would have left the imported rows.
- **Test:** `LossWindowTest.restoreWhoseJobIsLostIsUndone`.
