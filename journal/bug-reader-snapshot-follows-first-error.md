# A reader's snapshot can follow its first error

- **Found by:** 195 interleavings of a transaction with a migration that changes a row and a definition together.
- **Symptom:** `BEGIN; SAVEPOINT s; TABLE later` gets 42P01. A migration creates `later` and changes a row. After `ROLLBACK TO s`, the reader sees
  the changed row. Its rows come from one snapshot, but that snapshot contradicts the error.
- **Cause:** A statement is bound before its engine transaction begins, so a binding error opens no snapshot. A writer validates such errors at
  its commit; a reader must never get 40001.
- **Still open:** No fix was tried. It needs a snapshot that is opened without a bound statement, and a second binding against that snapshot's catalog.
- **Test:** `MigrationVisibilityTest.readerKeepsTheSnapshotOfItsFirstError` is the expected failure.
