# A commit after a large read gives up its row locks (open)

- **Found by:** the tester of the validation in steps.
- **Symptom:** a read of over 8 MiB, and an update of a row in another group for which a writer waits, got 40001 in 10 of 10
  attempts. In 0.3.0, [predicted locks](bug-predicted-locks-fail-readers.md) rescued the retry.
- **Cause:** an [incomplete validation](bug-large-read-then-write.md) blocks a commit across groups, whose coordinator then
  releases all locks.
- **Fix:** not attempted yet. Such a commit should complete the validation before it prepares.
- **Test:** `PlainBeginTest.commitAfterLargeReadKeepsRowLocks`, an expected failure.
