# `COPY` reports a missing parent before a duplicate key (open)

- **Found by:** the tester of loads.
- **Symptom:** Outside a transaction block, a `COPY` whose first line repeats a stored key and whose second lacks its parent gets 23503. PostgreSQL gives 23505. Neither stores a row.
- **Cause:** Probably the foreign keys are checked with each batch, and the primary key only at the commit. That is not confirmed.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.copyReportsADuplicateKeyBeforeAMissingParent`.
