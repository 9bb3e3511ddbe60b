# asyncpg could not read a composite value

- **Found by:** the tester of drivers.
- **Symptom:** `InternalClientError` for a column of a composite type, or a table's row.
- **Cause:** `pg_class.reltype` was 0, and `pg_type` had no row types. The lookup of such a type also counted as that of a built-in one, which needs no current catalog.
- **Fix:** both catalogs have them. The driver then sends such values in binary, which is now accepted.
- **Cost:** `pg_type` has two more rows for each table and view.
- **Test:** `CompositeValueTest`, `ValueEncodingTest`.
