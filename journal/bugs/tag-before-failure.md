# A write got its success tag before it failed

- **Found by** the tester of connectors.
- **Symptom:** an extended `COPY` of a duplicate key got `COPY 3`, and an autocommit `UPDATE` behind a lock got `UPDATE 1`. The errors followed at Sync, where some drivers ignore them. Conversely, a timeout or a failed commit was reported at an earlier `SELECT` of its batch.
- **Cause:** a failure discarded buffered rows, even confirmed ones, and never tags. An extended `COPY` left its unique checks to a commit in the next batch.
- **Fix:** tags are unconfirmed output like rows, and a failure discards only what cannot be confirmed. An extended `COPY` checks keys at once, and its batch continues to the Sync. With deferred checks, the error of a commit still replaces the first assumed result, since no statement's outcome is known.
- **Cost:** an extended `COPY` reads its unique keys, as one in a block does. A tag in an open transaction waits for the replication of what its statement read.
- **Test:** `BatchOutcomeTest.blockedWriteGetsNoTag`, `extendedCopyGetsNoTagForDuplicateKey` and `timeoutIsReportedAtItsOwnStatement`.
