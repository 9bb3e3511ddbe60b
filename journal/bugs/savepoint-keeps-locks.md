# A timeout under a savepoint released no locks

- **Found by** the review of documented differences.
- **Symptom:** after a timeout under a savepoint, rows that were locked since then stayed locked until the transaction ended.
- **Cause:** a leader could release only all locks of a transaction. Until [`ROLLBACK TO` worked after a timeout](commit-after-lost-savepoint.md), the timeout did that.
- **Fix:** each lock carries the number of its savepoint, and after 57xxx, 53xxx or 55P03 the gateway sends `ReleaseSavepoint`. The holder
  then gets a new grant identifier, so the commit validates all earlier reads by their versions, and a late or repeated message is safe.
  The reads of a cancelled statement that could report nothing are discarded, so a later change of its rows fails no commit.
  A tester then found two gaps. The lock that replaces a delta lock now inherits its number, and after a release, foreign key checks
  read their parents, since a buffered condition may have lost its lock.
- **Cost:** protocol 5. If a row that an earlier statement reported since the savepoint is then changed, the commit gets 40001.
  So does one that must validate over 8 MiB of scanned rows in a group that others have written.
- **Test:** `SavepointLockTest`, `OpenSessionBugsTest.cancelledStatementReleasesItsLocks`.
