# An undo of over 4 MiB aborts the transaction (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** After 20 MB of writes, `ROLLBACK TO` sends a notice, and the next statement gets 54000. A routine's handler has the same limit.
- **Cause:** Only writes that are [still in memory](small-undo-exceeds-buffer.md) can be undone.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.rollbackToASavepointUndoesLargeWrites`.
