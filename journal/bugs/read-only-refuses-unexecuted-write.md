# A read-only transaction refuses a write that never runs

- **Found by** the comparison of generated protocol batches.
- **Symptom:** a routine that contains a write gets 25006 even if it is called for no row or takes another branch.
- **Cause:** the routine's words decide whether the statement is a write.
- **Fix:** the caller's own writes and locks are refused at once, and a routine's statement when it runs.
- **Cost:** none.
- **Test:** `OpenSessionBugsTest.readOnlyTransactionAcceptsUnexecutedWrite`.
