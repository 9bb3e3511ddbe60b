# An undone `ALTER TABLE` keeps the locks of the rows that it has validated (open)

- **Found by:** the tester of the changes to locks. The last release has it too.
- **Symptom:** After a handler or `ROLLBACK TO` has undone a failed `ADD CHECK`, others' `SKIP LOCKED` omits those rows and `NOWAIT` gets 55P03, until the transaction ends. PostgreSQL releases its lock.
- **Cause:** The validation share-locks what it reads, and an undo keeps all row locks, since the error has shown the client something about those rows.
- **Not attempted:** Releasing them, as after a timeout. The commit would then get 40001 if a row has changed.
- **Test:** `ExplicitLockTest.undoneValidationKeepsNoRowLocked`, an expected failure.
