# A type change could make an index expression `json`

- **Found by:** the tester of recent fixes to types.
- **Symptom:** `ALTER COLUMN a TYPE json` is accepted under an index on `coalesce(a, a)`. PostgreSQL gives 42704.
- **Cause:** `TypeChangeBinder` checks only plain key columns.
- **Fix:** It also checks the new type of each expression.
- **Test:** `TellerSqlTest`, with `teller-indexes.sql`.
