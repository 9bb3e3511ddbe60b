# A group without a leader made the log grow without bound

- **Found by:** reading the code.
- **Symptom:** One group lost its majority with an entry in flight, and another group on the same node went on writing. In a simulation
  with a limit of 12 segments, the node kept 101 log files.
- **Cause:** All groups share the log. An entry that is not applied keeps its segment, and every later one, from being deleted.
- **Fix:** Once such entries are older than the retained log, they are copied to its end. An ordinary entry record replaces all later
  entries, so a crash in the middle of a copy would lose them. Copies therefore have a record of their own, and take effect with the last one.
- **Large backlogs:** At first a copy was held in memory, so a group with over 48 MiB of unapplied entries was not copied. It now proceeds in batches of 8 MiB, and a replay keeps only
  the copies' locations. The records are the same. A copy is due once the log has twice as many segments as the copy will take.
- **Cost:** One copy per 2 GiB of log, and a new kind of record in log format 3.
- **Tests:** `LeaderlessLogTest`, `SharedLogTest.crashDuringACopyKeepsEverySyncedEntry`.
