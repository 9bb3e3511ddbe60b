# pg_dump failed after DROP COLUMN

- **Found by:** the testers of applications and of public reports.
- **Symptom:** `invalid column numbering`, for the whole database, once any table had lost a column other than its last.
- **Cause:** `pg_attribute` kept the gap in the numbers, but had no row for the dropped column.
- **Fix:** a dropped column has a row with `attisdropped`, as in PostgreSQL.
- **Test:** `DumpRoundTripTest`.
