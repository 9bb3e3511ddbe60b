# A failure just before an extended COPY hung its client

- **Found by** the tester of clients, by reading.
- **Symptom:** the client got the error, and never ReadyForQuery.
- **Cause:** the session dropped the Sync after `COPY` before it confirmed the earlier results, which can fail.
- **Fix:** it confirms them first.
- **Cost:** none.
- **Test:** `ReplayTest.failureBeforeCopyInKeepsTheSync`.
