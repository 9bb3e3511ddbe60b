# A timeout under a savepoint failed an uninvolved cursor

- **Found by:** the tester who checks clients' records.
- **Symptom:** An `UPDATE` timed out while its row count was being confirmed. After `ROLLBACK TO`, a cursor from before the savepoint got 55000.
- **Cause:** When unconfirmed output was discarded, every portal counted as having lost rows.
- **Fix:** Only the portals that ran within that output do. The first attempt only left the others unmarked; restoring the checkpoint had reset them, so they repeated their rows.
- **Test:** `ReplayTest.timeoutOfConfirmationFailsOnlyTheCursorWhoseRowsAreDiscarded`.
