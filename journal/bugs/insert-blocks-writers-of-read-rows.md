# An open `INSERT` blocks updates of the rows that it has read (partly fixed)

- **Found by:** a review of the documented limits.
- **Symptom:** Until it commits, `INSERT ... SELECT` blocks updates of its source, and an `INSERT` of over 256 rows blocked those of its parent rows. PostgreSQL blocks neither.
- **Cause:** A transaction that writes takes shared locks on whole rows for its reads. Presence locks were limited by the number of rows, not of parents.
- **Fix:** An open transaction takes presence locks on up to 4,096 distinct parents per batch of rows, and 16,384 in all (`ReferencedKeyLockTest`).
- **Still open:** The source. A transaction commits above all that it has read, so a change of the source must either wait or fail the insert with 40001. Under steady updates, the second would fail
  every attempt. PostgreSQL orders the insert before the update, which here means a commit below timestamps that were already served. A [batch](../../docs/guide/batches.md) keeps these locks short.
- **Test:** `OpenDifferenceTest.insertBlocksNoUpdateOfItsSource`.
