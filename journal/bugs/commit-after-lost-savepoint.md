# COMMIT returned normally after a timeout had aborted the transaction

- **Found by** the tester of connectors.
- **Symptom:** a statement timed out under a savepoint, the application caught the error, `commit()` of pgjdbc and psycopg returned, and nothing was applied.
- **Cause:** a cancellation ended the key-value transaction, since nothing else ended a lock wait. The drivers hide the 40001 of their `ROLLBACK TO`, and ignore that `COMMIT` has the tag `ROLLBACK`.
- **Fix:** a cancellation fails only the pending reads (`LockingSession.interruptReads`), so `ROLLBACK TO` works after 57014, 55P03, 57P03, 53000 and 53200. A leader restarts its timer for the next lock wait. Where the whole transaction is still aborted, `COMMIT` fails with 40001. Releasing all locks at the failure would be safe too, since commits validate their reads, but would turn contention into 40001.
- **Cost:** the failed statement's locks stayed, which was [fixed later](savepoint-keeps-locks.md). The next read waits up to 400 ms for the abandoned request.
- **Test:** `SavepointRecoveryTest.transactionContinuesAfterTimeout` and `commitFailsAfterConflictHasDiscardedSavepoints`.
