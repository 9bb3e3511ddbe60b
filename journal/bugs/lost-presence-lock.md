# A transaction that had lost a presence lock missed its own row

- **Found by:** the tester who checked recorded histories.
- **Symptom:** An open transaction inserted a posting, and an older one deleted or moved the account. The first then counted no account, no
  posting of that account, and one posting in all. Only its commit failed.
- **Cause:** `confirmReads` validated reads and reserved deltas, but not the conditions that `lockPresence` or a batch had checked. A
  transaction is not told when an older one takes its locks.
- **Fix:** `ReservedConditions` records up to which timestamp each condition holds. After a read of a newer version, or a delta on another key, the
  leaders check it again before a result is sent. Checking after every read would take quadratic time in a loop of reads and inserts.
  As [before](deltas-contradict-reads.md), a plain `INSERT`'s check concerns the latest state, and validates no earlier read until the commit.
- **Cost:** One more round for such a statement of an open transaction.
- **Test:** `LostPresenceLockTest`.
