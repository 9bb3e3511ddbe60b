# An expiry deletes the only good snapshot

- **Found by:** the tester of backups.
- **Symptom:** `backups expire` deleted production's only snapshot beside a second cluster's, or beside one that was taken during a restore. A slow expiry deleted the files of a later snapshot.
- **Cause:** Expiry ignored cluster identifiers, trusted the newest snapshot, and shared one lock with other expiries, which the first to end deleted. A snapshot did not look for a restore.
- **Fix:** Each cluster keeps its own snapshots, and the one that replaces others is read first. A snapshot of a catalog in a restore is refused, and an old one fails verification.
  An expiry cannot tell a slow peer from a dead one, so it needs no exclusion: it deletes only files that it listed before writing its own marker, and later snapshots derive their names from the markers (`BackupExpiry`).
  A horizon per cluster hides expired manifests before the first deletion, also those that a former owner writes late. Each snapshot has its own lock, and a reverted job first completes a snapshot whose manifest a former owner could still write.
- **Cost:** An expiry reads one snapshot per cluster. A snapshot that starts during an expiry, and the first after a killed one, uploads all its files. A retired cluster's last snapshot stays until `--retired-cluster` names it.
- **Test:** `BackupExpiryTest`, `BackupCommandPairTest`, `ArchiveHealthTest.snapshotDuringRestoreIsRefused`.
