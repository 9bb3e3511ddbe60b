# A failure under a savepoint releases no locks (open)

- **Found by** the review of documented differences.
- **Symptom:** after a timeout under a savepoint, rows that were locked since then stay locked until the transaction ends. PostgreSQL releases them, and the contract says that a cancelled statement frees what it holds.
- **Cause:** a leader can release only all locks of a transaction. Until `ROLLBACK TO` worked after a timeout, the timeout did that.
- **Fix:** not attempted; it needs a new request between nodes. See [the option of releasing all locks](bug-commit-after-lost-savepoint.md).
- **Cost:** none.
- **Test:** `OpenSessionBugsTest.cancelledStatementReleasesItsLocks`, an expected failure.
