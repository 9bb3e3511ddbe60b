# The console counts failed commits (fixed)

- **Found by:** an operator's trial of the console.
- **Symptom:** Inserts of duplicate keys showed as 20 commits a second, and a cut-off site as 77 to 102.
- **Cause:** `CommitExecutor` records the duration of every attempt, and the rate is the count of those durations.
- **Fix:** Only a successful commit is recorded. `muro_commit_seconds` therefore omits failed ones too.
- **Test:** `ConsoleReportTest.failedCommitIsNotCounted`.
