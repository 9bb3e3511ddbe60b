# A commit's error arrives at an earlier write (partly fixed)

- **Found by** the review of documented differences.
- **Symptom:** in a batch that ends with its commit, a timeout, 57P03 or 40003 replaces the first result, not that of the write which waited. The outcome that it reports is right.
- **Cause:** deferred writes wait for their locks together, in the commit, which verifies no tag if it fails.
- **Failed attempt:** `TransactionController.handleFailure` replayed the batch without deferral after 55P03. The test then passed, but the
  replay waits for the lock again, beyond the client's `lock_timeout`. It would likewise break the 5 s of 57P03, and cannot follow 40003.
- **Fix of 55P03:** deferred writes wait for only a tenth of `lock_timeout`, and at most 0.5 s. The batch is then replayed without deferral (`DeferredLockWaits`).
- **Cost:** the timeout is that much later, and a batch that waits that long makes one round trip per write.
- **Fix of `statement_timeout`:** the same replay, but only for the last half of the timeout, at most 3 s, and under the running deadline. An early one would make all writers of a backlogged row
  hold their locks for further round trips. A batch that gets its lock in that time must repeat its statements within it.
- **Still open:** a cancel request, 57P03 and 40003. They come without warning, and the earlier tags are not known by then: a replay would delay the first two beyond their limits, and could apply the third twice.
- **Test:** `OpenSessionBugsTest.timeoutOfDeferredWriteArrivesAtThatWrite` and `statementTimeoutOfDeferredWriteArrivesAtThatWrite`. `cancellationOfDeferredWriteArrivesAtThatWrite` is an expected failure.
