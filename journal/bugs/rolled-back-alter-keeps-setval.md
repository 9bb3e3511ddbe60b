# The rollback of `ALTER SEQUENCE` keeps a later `setval` (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** After `BEGIN; ALTER SEQUENCE s INCREMENT 2; SELECT setval('s', 50); ROLLBACK`, `nextval` returns 51, and 1 in PostgreSQL. Later calls of `nextval` stay too.
- **Cause:** Without `RESTART`, the new definition uses the old counter, which is not transactional. PostgreSQL gives the transaction a copy.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.rollbackOfAlterSequenceUndoesALaterSetval`.
