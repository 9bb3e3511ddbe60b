# A commit's error arrives at an earlier write (partly fixed)

- **Found by** the review of documented differences.
- **Symptom:** in a batch that ends with its commit, a timeout, 57P03 or 40003 replaces the first result, not that of the write which waited. The outcome that it reports is right.
- **Cause:** deferred writes wait for their locks together, in the commit, which verifies no tag if it fails.
- **Failed attempt:** `TransactionController.handleFailure` replayed the batch without deferral after 55P03. The test then passed, but the
  replay waits for the lock again, beyond the client's `lock_timeout`. It would likewise break the 5 s of 57P03, and cannot follow 40003.
- **Fix of 55P03:** deferred writes wait for only a tenth of `lock_timeout`, and at most 0.5 s. The batch is then replayed without deferral (`DeferredLockWaits`).
- **Cost:** the timeout is that much later, and a batch that waits that long makes one round trip per write.
- **Failed attempt for `statement_timeout`** (ee57637e, reverted): the same replay for the last half of the timeout, under the running deadline. The test passed, but the tester of the changes found two worse bugs.
  A batch of 60 distant increments got its lock in time, and then timed out in its replay. And a handler caught the shortened wait for an advisory lock as 55P03, so its batch committed without that lock.
- **Still open:** 57014, 57P03 and 40003. The last two cannot be replayed.
- **Test:** `OpenSessionBugsTest.timeoutOfDeferredWriteArrivesAtThatWrite`. `statementTimeoutOfDeferredWriteArrivesAtThatWrite` and `cancellationOfDeferredWriteArrivesAtThatWrite` are expected failures.
