# A repeated restore is refused while the source archives

- **Found by:** the tester of backups.
- **Symptom:** A second `restore` without `--at` failed with "running with other arguments".
- **Cause:** It resolved the newest time again.
- **Fix:** The job records that it named no time, and such a call joins it.
- **Test:** `ArchiveHealthTest.repeatedRestoreWaitsWhileTheSourceArchives`.
