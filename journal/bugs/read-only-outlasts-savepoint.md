# `SET TRANSACTION READ ONLY` outlasted its savepoint

- **Found by** the testers of transactions and of connectors.
- **Symptom:** a write after `ROLLBACK TO` or `RELEASE` got 25006.
- **Cause:** the first query began a read-only engine transaction, and `RELEASE` kept the mode.
- **Fix:** the engine's transaction is read-only only if no savepoint can restore another mode. `RELEASE` restores the mode, as in PostgreSQL.
- **Cost:** none known.
- **Test:** `SavepointRecoveryTest.readOnlyModeEndsWithItsSavepoint`.
