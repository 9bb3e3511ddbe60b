# With a manifest missing, verification passes and a restore has older data

- **Found by:** the testers of backups and of libraries.
- **Symptom:** After one file of `changes/` was deleted, `backups verify` called all files intact, and `restore` succeeded with the state before it. A damaged data file also spoiled each later snapshot that reused it.
- **Cause:** A chain ended at the gap, and the manifests behind it were ignored. Nothing recorded that the last manifest, or a plain snapshot, had existed. A snapshot reused a file by its name.
- **Fix:** `BackupIndex` reports each manifest that no chain reaches, and each receipt without its manifest. `verify`, `list` and a restore of the newest time then fail. A snapshot reads each file that it reuses, and replaces a damaged one.
- **Cost:** A snapshot downloads what it does not upload. Backups of earlier releases have no receipts, so the loss of their very last manifest, or of a plain snapshot's, stays invisible.
- **Test:** `BackupRepositoryTest.everyMissingOrDamagedObjectIsReported` and `snapshotReplacesDamagedSharedFile`, `RestorePointTest`.
