# A large query before the first write conflicts with its whole table (open)

- **Found by:** the tester of the validation in steps.
- **Symptom:** a sum over 50,000 keys, an insert outside that range by another session, and a write got 40001 in 10 of 10
  attempts. In 0.3.0, [predicted locks](bug-predicted-locks-fail-readers.md) rescued the retry.
- **Cause:** `shareSnapshot` records the plan's whole key spaces as read.
- **Fix:** not attempted yet. The plan's spans need the scans' bounds.
- **Test:** `PlainBeginTest.distributedQueryConflictsOnlyWithItsRange`, an expected failure.
