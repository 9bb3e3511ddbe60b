# An index stayed invalid after a restore or a second recovery (fixed)

- **Found by:** the tester of the operator's tools; the second case by reading.
- **Symptom:** a snapshot from during the rebuild of an index restored it as invalid, and no rebuild started. Nor did one after a recovery, if a rebuild of an index of that name had ever failed.
- **Cause:** `IndexRebuilder` does not repeat a rebuild that the catalog lists as failed, and a restore cancels the running rewrites.
- **Fix:** a restore's cancellation does not count as a failure, and a recovery removes the finished rebuilds from the catalog.
- **Test:** `LossWindowTest.restoredIndexWhoseRebuildWasRunningIsRebuilt`, `rebuildThatFailedBeforeARecoveryIsTriedAgain`.
