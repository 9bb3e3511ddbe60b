# The console counts failed commits (open)

- **Found by:** an operator's trial of the console.
- **Symptom:** Inserts of duplicate keys showed as 20 commits a second, and a cut-off site as 77 to 102.
- **Cause:** `CommitExecutor` records the duration of every attempt, and the rate is the count of those durations.
- **Fix:** Not attempted.
- **Test:** `OpenConsoleBugsTest.failedCommitIsNotCounted`.
