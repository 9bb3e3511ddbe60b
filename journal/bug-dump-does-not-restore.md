# A dump of three supported expressions does not restore (open)

- **Found by:** the tester of the operator's tools.
- **Symptom:** A table or view with `SIMILAR TO`, `interval '3' year` or a NULL argument of `jsonb_build_object` cannot be
  created from the output of `pg_dump`. It fails with 42883, 0A000 or 42704, and psql continues without it and its rows.
- **Cause:** `pg_dump` writes `similar_to_escape(text)`, `::interval year` and `NULL::unknown`, which Muro does not accept.
- **Fix:** None was attempted.
- **Test:** `OpenSchemaBugsTest.dumpedTableDefinitionIsAccepted`, an expected failure.
