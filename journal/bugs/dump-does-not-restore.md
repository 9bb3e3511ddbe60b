# A dump of supported expressions did not restore

- **Found by:** the tester of the operator's tools.
- **Symptom:** A table or view with `SIMILAR TO`, `interval '3' year` or a NULL argument of `jsonb_build_object` could not be
  created from the output of `pg_dump`, and psql continued without it and its rows.
- **Cause:** `pg_dump` writes `similar_to_escape(text)`, `::interval year` and `NULL::unknown`, which Muro did not accept.
- **Fix:** They are accepted. Running PostgreSQL's printed form of 631 supported queries showed two more, which are fixed too:
  `VARIADIC ARRAY` in `jsonb_extract_path`, and a key of `GROUP BY` or `ORDER BY` that repeats an output with a subquery or `unnest`.
  A first fix of the latter made equal literals at different offsets equal everywhere. The tester of these fixes found that a view then
  stored the zone in only the first of them, and gave wrong subtotals. Every occurrence is now bound (`MigrationAgreementTest`).
- **Test:** `OpenSchemaBugsTest.dumpedTableDefinitionIsAccepted` and `dumpedKeyMatchesItsOutput`.
