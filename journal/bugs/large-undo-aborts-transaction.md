# An undo of over 4 MiB aborted the transaction

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** After 20 MB of writes, `ROLLBACK TO` sent a notice, and the next statement got 54000. A routine's handler had the same limit.
- **Cause:** Only writes that were [still in memory](small-undo-exceeds-buffer.md) could be undone.
- **Fix:** A spill writes the buffer in layers, one for each savepoint, and a journal in the store keeps what each layer replaces. An undo plays it backwards.
  A savepoint that precedes the first spill needs no journal, and just deletes the spill. The key of a delta stays in memory, since its result replaces it in an earlier layer.
- **Cost:** Under a savepoint that follows a spill, each spilled write also costs a lookup and a journal entry. Undone long values keep their disk space until the transaction ends.
- **Tests:** `WriteBufferTest.savepointsUndoSpilledWritesAsAModelDoes`, `SavepointRecoveryTest.commitKeepsTheWritesBeforeALargeUndo`.
