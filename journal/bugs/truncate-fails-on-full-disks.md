# `TRUNCATE` got 53100 on nearly full disks

- **Found by:** a developer, in the simulator.
- **Cause:** its commit checks whether the new table has rows. That read makes the table's group a participant, which refused every commit on `low` disks.
- **Fix:** a participant without writes needs only space for its log, like the system group. So a transaction can also read such a group and write to another.
- **Cost:** two small log entries per such commit on those disks.
- **Test:** `BlockedWorkTest.truncationWorksOnFullDisks`.
