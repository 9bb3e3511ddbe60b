# A used temporary type kept a dead session's trigger firing

- **Found by:** a tester who noted it in passing; confirmed on a real node.
- **Symptom:** With a permanent column of a `pg_temp` type, the session's functions, triggers, views and sequences outlasted it for good.
- **Cause:** `DROP SCHEMA` failed on the type, and the fallback dropped only tables.
- **Fix:** The drop of a temporary schema keeps the types that are in use, and removes everything else. PostgreSQL drops the columns too; here they keep their data.
- **Test:** `TemporaryObjectTest`.
