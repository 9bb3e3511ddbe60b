# A reader's snapshot can follow its first error

- **Found by:** 195 interleavings of a transaction with a migration that changes a row and a definition together.
- **Symptom:** `BEGIN; SAVEPOINT s; TABLE later` gets 42P01. A migration creates `later` and changes a row. After `ROLLBACK TO s`, the reader sees
  the changed row. Its rows come from one snapshot, but that snapshot contradicts the error.
- **Cause:** A statement is bound before its engine transaction begins, so a binding error opens no snapshot. A writer validates such errors at
  its commit; a reader must never get 40001.
- **Fix:** If a block has a savepoint but no snapshot, a binding error first opens the snapshot. The step then runs again, against the snapshot's
  catalog, and only that outcome reaches the client. This also replaces the session's own list of the errors that precede a writer's transaction.
- **Rejected:** A snapshot at each `SAVEPOINT` would cost every writer that begins with one a round to the leaders.
- **Test:** `MigrationVisibilityTest.readerKeepsTheSnapshotOfItsFirstError`: missing tables, columns and enum labels, in four kinds of block.
