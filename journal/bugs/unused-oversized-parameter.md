# A statement without rows accepted an oversized parameter

- **Found by:** a comparison of 2,397 prepared statements with PostgreSQL, of which four differed.
- **Symptom:** An `UPDATE` that matches no row succeeded, although a parameter did not fit its column. PostgreSQL gives 22001 or 22003. So it does for `INSERT ... SELECT`, `ON CONFLICT` and `MERGE`.
- **Cause:** PostgreSQL converts the parameter while it plans, and Muro converted it for each row.
- **Fix:** `ParameterCasts` converts them after a statement that may not have needed them. It spares routines: PostgreSQL plans a SQL routine without its arguments, and a PL/pgSQL routine either way.
- **Test:** `ledger-indexes.sql`, `LedgerSchemaTest.agreesOnRandomViolations`.
- **Cost:** `ON CONFLICT DO UPDATE` and `MERGE` convert those parameters once more.
