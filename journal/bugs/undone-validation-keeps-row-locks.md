# An undone `ALTER TABLE` kept the locks of the rows that it had validated

- **Found by:** the tester of the changes to locks. The last release has it too.
- **Symptom:** After a handler or `ROLLBACK TO` had undone a failed `ADD CHECK`, others' `SKIP LOCKED` omitted those rows and `NOWAIT` got 55P03, until the transaction ended. PostgreSQL releases its lock.
- **Cause:** The validation share-locks what it reads, and an undo kept all row locks, since the outcome has shown the client something about those rows.
- **Fix:** A change under a savepoint locks under savepoint numbers of its own, which the undo releases. The commit still validates its reads. So that a busy table does not fail that commit,
  a violated `CHECK`, `NOT NULL` or foreign key discards the scan's reads and checks the violating row again, alone. The client gets that second error, all of whose reads are recorded.
- **Cost:** After any other outcome, such as a success, a duplicate key or a failed conversion, a writer's commit gets 40001 if one of the rows has changed. Before, the other writer waited.
  The next attempt of that statement at that node keeps the locks, since steady updates would fail every attempt. A volatile `CHECK` that passes at the second evaluation gives 40001.
  A later read that needs a confirmation can lock the validated rows again.
- **Test:** `ExplicitLockTest.undoneValidationKeepsNoRowLocked` and the two after it.
