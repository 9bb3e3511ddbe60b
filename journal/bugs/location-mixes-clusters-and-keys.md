# A location mixes two clusters' rows, or two keys

- **Found by:** the tester of backups.
- **Symptom:** `restore --table` gave production the rows of a test cluster that archived to the same location. A backup without a key, during the first snapshot of an encrypted archive, left a newest time that nothing could restore.
- **Cause:** A restore took the newest snapshot of any cluster. A backup compared its key only with complete snapshots.
- **Fix:** `RestorePoint` refuses a time that two clusters can mean, until `--source-cluster` names one. A table comes from the target's own backups. Before the first snapshot, the locks carry the location's key.
- **Test:** `RestorePointTest`, `BackupRepositoryTest.unfinishedFirstSnapshotDeterminesTheKey`.
