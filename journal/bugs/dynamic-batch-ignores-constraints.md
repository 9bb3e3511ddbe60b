# A batch with `EXECUTE` stored a value at a forbidden site (fixed)

- **Found by:** the tester of clients.
- **Symptom:** A routine read a constrained table through `EXECUTE`, and failed with an error that quoted a value. The system group stored that error.
- **Cause:** A batch took its constraints, for errors and for chunks, from the tables that its SQL names.
- **Fix:** It adds the tables that its routines may read, which are all tables under `EXECUTE`.
- **Cost:** A query with such a routine gets 22023 if the constraints of all tables share fewer than three sites.
- **Test:** `PlacementConstraintTest.failedJobStoresNoValueAtAForbiddenSite`.
