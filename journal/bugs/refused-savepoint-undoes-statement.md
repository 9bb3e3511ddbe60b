# A refused savepoint undid an acknowledged statement

- **Found by** the tester of connectors.
- **Symptom:** with pgjdbc's `autosave=always`, 10,000 inserts were acknowledged, the commit succeeded, and 9,999 were stored.
- **Cause:** the 10,001st `SAVEPOINT` got 54000. The driver's `ROLLBACK TO` then found the previous savepoint of that name.
- **Fix:** the heap bounds the savepoints, with a limit of 10 million. If a limit refuses any message of a savepoint command, the whole transaction is aborted and its `COMMIT` fails.
- **Cost:** none known.
- **Test:** `SavepointRecoveryTest.autosaveKeepsEveryStatementOfLongTransaction` and `refusedSavepointDoesNotExposeOlderOne`.
