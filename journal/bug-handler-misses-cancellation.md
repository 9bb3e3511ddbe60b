# No handler catches a cancellation (open)

- **Found by** the review of documented differences.
- **Symptom:** `EXCEPTION WHEN query_canceled` never runs, nor does a handler of a conflict or a resource limit. The client gets the error.
- **Cause:** the signal stays set until the statement ends, and a conflict ends the transaction.
- **Fix:** not attempted. A handler would have to clear the signal, which the tasks of its calling query also read.
- **Cost:** none.
- **Test:** `OpenSessionBugsTest.handlerCatchesStatementTimeout`, an expected failure.
