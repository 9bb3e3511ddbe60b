# A `FOR UPDATE` cursor returns unlocked rows after `ROLLBACK TO`

- **Found by:** the tester of the core, with a savepoint per fetched row.
- **Symptom:** After another statement's 55P03 and `ROLLBACK TO`, the next `FETCH` returned a row that a second transaction could lock too. Both committed.
- **Cause:** A `FETCH` locks and buffers a page of rows. An interruption releases all locks since the innermost savepoint, but a cursor that precedes the savepoint outlasts it with its page.
- **Fix:** While such a cursor is open, each completed statement moves the start of the locks that an interruption releases (`CursorLocks`). That covers portals too.
- **Cost:** The other completed statements since the savepoint then keep their locks, as they do after any other error.
- **Test:** `SavepointLockTest.olderCursorKeepsTheLocksOfItsPage`.
