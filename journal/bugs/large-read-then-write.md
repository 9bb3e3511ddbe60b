# A transaction that read over 8 MiB and then wrote could never commit

- **Found by:** the tester of clients.
- **Symptom:** `BEGIN`, a sum over 100,000 rows, an `INSERT` and `COMMIT` got 40001 at every retry if any commit reached the group
  meanwhile.
- **Cause:** a validation runs on the node loop, so it gave up after 8 MiB and reported a change. [Predicted
  locks](predicted-locks-fail-readers.md) used to rescue the retry.
- **Fix:** a validation takes several steps. Each locks the spans that it has checked, records its progress with the holder, and
  has the request sent again.
- **Cost:** a round trip for each 8 MiB of a group, during which writers of those rows wait.
- **Test:** `PlainBeginTest.largeReadConflictsOnlyWithItsOwnRows`.
