# A commit after a large read gave up its row locks

- **Found by:** the tester of the validation in steps.
- **Symptom:** a read of over 8 MiB, and an update of a row in another group for which a writer waits, got 40001 in 10 of 10
  attempts. In 0.3.0, [predicted locks](predicted-locks-fail-readers.md) rescued the retry.
- **Cause:** an [incomplete validation](large-read-then-write.md) blocks a commit across groups, whose coordinator then
  releases all locks.
- **Fix:** a commit across groups that holds locks, and has scanned 4 MiB or run an analytic query, first locks and validates its
  spans under the same holder. The votes validate as before, and need only the last step.
- **Cost:** one more round for such a commit, which also uses no read lease.
- **Test:** `PlainBeginTest.commitAfterLargeReadKeepsRowLocks`.
