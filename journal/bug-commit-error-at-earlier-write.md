# A commit's error arrives at an earlier write (open)

- **Found by** the review of documented differences.
- **Symptom:** in a batch that ends with its commit, a timeout, 57P03 or 40003 replaces the first result, not that of the write which waited. The outcome that it reports is right.
- **Cause:** deferred writes wait for their locks together, in the commit, which verifies no tag if it fails.
- **Fix:** not attempted. A replay without deferral would find the statement, but would double the timeout, and cannot follow 40003.
- **Cost:** none.
- **Test:** `OpenSessionBugsTest.timeoutOfDeferredWriteArrivesAtThatWrite`, an expected failure.
