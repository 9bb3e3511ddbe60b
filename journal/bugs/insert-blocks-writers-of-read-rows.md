# An open `INSERT` blocks updates of the rows that it has read (open)

- **Found by:** a review of the documented limits.
- **Symptom:** Until it commits, `INSERT ... SELECT` blocks updates of its source, and an `INSERT` of over 256 rows those of its parent rows. PostgreSQL blocks neither.
- **Cause:** A transaction that writes takes shared locks on whole rows for its reads.
- **Fix:** Not attempted. A [batch](../../docs/guide/batches.md) keeps these locks short.
- **Test:** `OpenDifferenceTest.insertBlocksNoUpdateOfItsSourceOrParent`.
