# No handler caught a lock timeout

- **Found by** the review of documented differences.
- **Symptom:** `EXCEPTION WHEN lock_not_available` never ran.
- **Cause:** a timeout ended the transaction, and a deferred write waits only in the commit.
- **Fix:** the transaction survives it, and such a block defers no checks while `lock_timeout` is set.
- **Cost:** one replay for such a call.
- **Test:** `SavepointRecoveryTest.handlerCatchesLockTimeout`.
