# A built-in name hid a user's overload from `\df`

- **Found by:** the tester of the change that listed built-in functions in the system catalog.
- **Symptom:** After `CREATE FUNCTION round(float8, int)`, `pg_function_is_visible` was false for it, so `\df` omitted it.
- **Cause:** Visibility was derived from the text of `regproc`, which compares only names.
- **Fix:** A function is hidden only by one with the same name and argument types earlier in the search path. An unknown OID gives NULL, as in PostgreSQL.
- **Test:** `TellerSqlTest`, with `teller-object-identifiers.sql`.
