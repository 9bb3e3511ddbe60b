# COMMIT used a `lock_timeout` that had been undone

- **Found by** a load of transfers with random timeouts under savepoints, and the tester of writes.
- **Symptom:** 115 of about 2,800 commits got 55P03 although the setting was 0.
- **Cause:** the key-value transaction kept the timeout of its last statement.
- **Fix:** each request takes the current value from the session's `CancellationScope`.
- **Cost:** none.
- **Test:** `SavepointRecoveryTest.commitIgnoresUndoneLockTimeout`.
