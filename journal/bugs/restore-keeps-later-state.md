# A restore into an emptied cluster kept later state

- **Found by:** a review of the code, and the tester of backups.
- **Symptom:** a batch that had run after the backup was skipped as complete, and a cached identity column issued values twice. After a failed bulk load, the restore waited without end.
- **Cause:** the restore overwrote only the keys that the backup had, so the records of later batches and later counters stayed. Nodes kept their blocks, since a restored counter had the
  same identifier and epoch. The failed load's reservation named a catalog version that only another schema change would create.
- **Fix:** a restore first clears all user keys and the database's system keys, and commits the version that a reservation waits for. Each restored sequence gets a counter with a new
  identifier, which no cache knows. A batch and a restore exclude each other.
- **Tests:** `restoreIntoEmptiedClusterForgetsLaterBatchesAndSequenceBlocks` and `restoreFollowsARolledBackLoad` of `BackupRestoreTest`.
