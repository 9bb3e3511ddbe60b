# Statements that PostgreSQL refuses were accepted (partly open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** A SQL routine with a wrong name in its string body (42703 there), an index on `json` (42704) and an `UPDATE` that swaps unique keys (23505) succeeded.
- **Cause:** A string body was bound at its first call, and indexes have no operator classes. Unique keys are checked at the statement's end.
- **Fix:** `StringBodyValidator` binds the body unless `check_function_bodies` is off. A key of type `json` is refused. Stored routines and indexes stay, and such an index is dumped with a cast to `jsonb`.
- **Stays:** Whether PostgreSQL accepts `SET id = id + 1` depends on its unspecified order of rows. It refuses a swap in every order, and Muro accepts it, as the SQL standard does.
  No refusal was tried: the released manual promises the check at the statement's end, and without `DEFERRABLE` a program that swaps keys would have no replacement.
- **Also stays:** `decode` accepts base64 without its padding. The refusal of 55fdcdc2 was undone: a stored row with such a value in an index could be neither corrected nor deleted.
- **Test:** `ledger-dependencies.sql`, `LedgerSchemaTest.agreesOnRandomViolations`, and for stored indexes `JsonIndexTest` and `StoredJsonIndexTest`. `OpenDifferenceTest` has the expected failures.
