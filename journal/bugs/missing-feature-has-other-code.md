# Missing features had the codes of misspellings

- **Found by:** a comparison with PostgreSQL on the queries of its regression suite.
- **Symptom:** `SET work_mem`, `float8(1)`, `substr` of a `bytea`, `current_timestamp(0)`, the type `pg_lsn`, `ROWS FROM` and
  others failed with 42704, 42883 or 42601, not with 0A000.
- **Cause:** the lists of what only PostgreSQL has lacked settings and overloads, and some names. The parser did not know seven
  clauses.
- **Fix:** `UnsupportedBuiltIns` has the settings, names and overloads that a comparison with PostgreSQL's catalog showed to be
  missing. The undocumented functions behind operators, such as `int4mul`, still get 42883, and system columns 42703.
- **Test:** `MissingFeatureTest`.
