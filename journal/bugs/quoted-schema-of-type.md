# A type with a quoted schema was refused

- **Found by:** the tester of clients.
- **Symptom:** `"public"."status"` and `"pg_catalog"."int4"` gave 42601.
- **Cause:** The parser took the schema for a keyword.
- **Fix:** It also accepts the quoted name.
- **Test:** `live-edge-cases.sql`.
