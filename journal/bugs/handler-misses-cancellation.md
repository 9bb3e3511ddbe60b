# No handler catches a cancellation

- **Found by** the review of documented differences.
- **Symptom:** `EXCEPTION WHEN query_canceled` never runs, nor does a handler of a conflict or a resource limit. The client gets the error.
- **Cause:** the signal stays set until the statement ends, and a conflict ends the transaction.
- **Fix:** a handler that names `query_canceled` or `out_of_memory` clears the signal and ends the outstanding reads, as `ROLLBACK TO` does.
  A query with routines has no tasks that read the signal. A conflict stays uncatchable: the transaction has lost its locks, so nothing in it can commit.
- **Cost:** a block with such a handler defers no checks.
- **Test:** `OpenSessionBugsTest.handlerCatchesStatementTimeout`.
