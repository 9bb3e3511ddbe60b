# A transaction of over 70 s got 40001 after a split or move

- **Found by:** the tester of the fixes to unlocked schema changes.
- **Symptom:** A lone transaction loaded a table with a placement constraint, and its commit after 75 s got "a row that it read was changed concurrently".
- **Cause:** A read that has lost its lock, by a split, merge or change of leader, is validated against the versions since its timestamp. Only snapshots pinned those, so after 60 s a deletion could have been collected, and the leader had to refuse.
- **Fix:** The gateway also pins the oldest read of each transaction that has held locks for 10 s.
- **Cost:** An open write transaction delays the collection of old versions, as an open reader does.
- **Test:** `SafetyRuleTest.readThatLostItsLockIsValidatedAfterTheRetentionTime`.
