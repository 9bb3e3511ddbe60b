# A row limit committed a part of an EXECUTE

- **Found by:** the tester of drivers.
- **Symptom:** asyncpg's `fetchrow("EXECUTE pay_all")` committed one of five calls. `FETCH 3` moved its cursor by one row.
- **Cause:** both statements produced rows on demand. PostgreSQL runs them to their end.
- **Fix:** under a row limit, `StoredResult` reads all rows first.
- **Cost:** such a result is stored before its first row is sent, and spills to disk if it is large.
- **Test:** `PartialInputTest`.
