# A commit's error arrives at an earlier write (partly fixed)

- **Found by** the review of documented differences.
- **Symptom:** in a batch that ends with its commit, a timeout, 57P03 or 40003 replaces the first result, not that of the write which waited. The outcome that it reports is right.
- **Cause:** deferred writes wait for their locks together, in the commit, which verifies no tag if it fails.
- **Failed attempt:** `TransactionController.handleFailure` replayed the batch without deferral after 55P03. The test then passed, but the
  replay waits for the lock again, beyond the client's `lock_timeout`. It would likewise break the 5 s of 57P03, and cannot follow 40003.
- **Fix of 55P03:** deferred writes wait for only a tenth of `lock_timeout`, and at most 0.5 s. The batch is then replayed without deferral (`DeferredLockWaits`).
- **Cost:** the timeout is that much later, and a batch that waits that long makes one round trip per write.
- **Still open:** 57014, 57P03 and 40003. The last two cannot be replayed. The same early replay for `statement_timeout` was rejected without a trial: most clients
  set it, and all writers of a backlogged row would then hold their locks for further round trips.
- **Test:** `OpenSessionBugsTest.timeoutOfDeferredWriteArrivesAtThatWrite`. `statementTimeoutOfDeferredWriteArrivesAtThatWrite` is an expected failure.
