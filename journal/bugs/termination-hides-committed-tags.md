# A termination hid the tags of committed transactions

- **Found by** a review of the order of errors in a batch.
- **Symptom:** after `pg_terminate_backend`, 57P01 was the answer to the first statement of a batch, although its transaction had committed.
- **Cause:** a FATAL error discarded all buffered output.
- **Fix:** the confirmed output is sent first.
- **Cost:** none.
- **Test:** `BatchOutcomeTest.terminationFollowsTheTagsOfCommittedStatements`.
