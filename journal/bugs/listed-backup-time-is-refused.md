# A restore refuses the time that the list prints

- **Found by:** the testers of backups and of libraries.
- **Symptom:** `restore --at` refused a plain snapshot's listed time, so only the newest one could be restored.
- **Cause:** A snapshot covers one nanosecond, and the time passes through a `timestamptz`, which has microseconds.
- **Fix:** A time within a microsecond of a listed one means that one.
- **Test:** `RestorePointTest.listedTimeMayBeRoundedToMicroseconds`, `ReleasedBackupTest`.
