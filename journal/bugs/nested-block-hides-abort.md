# Django's outer block returned normally after its transaction was aborted

- **Found by** the tester of clients.
- **Symptom:** after a caught conflict, or a caught error in a 12 MB import, in a nested `atomic()`, the outer block raised nothing and stored nothing.
- **Cause:** `ROLLBACK TO` failed. Django hides that and ends with `ROLLBACK`, so the [error of `COMMIT`](commit-after-lost-savepoint.md) never came.
- **Fix:** `ROLLBACK TO` and `RELEASE` succeed without effect, the former with the abort as a warning. The block stays failed, and the next other statement or `COMMIT` reports the abort.
- **Cost:** a client learns of the abort one statement later.
- **Test:** `SavepointRecoveryTest.commitFailsAfterConflictHasDiscardedSavepoints` and `commitReportsAnUndoThatWasTooLarge`.
