# A commit's error arrives at an earlier write (open)

- **Found by** the review of documented differences.
- **Symptom:** in a batch that ends with its commit, a timeout, 57P03 or 40003 replaces the first result, not that of the write which waited. The outcome that it reports is right.
- **Cause:** deferred writes wait for their locks together, in the commit, which verifies no tag if it fails.
- **Failed attempt:** `TransactionController.handleFailure` replayed the batch without deferral after 55P03. The test then passed, but the
  replay waits for the lock again, beyond the client's `lock_timeout`. It would likewise break the 5 s of 57P03, and cannot follow 40003.
  A fix needs the commit to name the key that waited.
- **Cost:** none.
- **Test:** `OpenSessionBugsTest.timeoutOfDeferredWriteArrivesAtThatWrite`, an expected failure.
