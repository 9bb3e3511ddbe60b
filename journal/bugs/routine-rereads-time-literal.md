# A PL/pgSQL routine read its time literals at each call

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** After a change of `TimeZone`, `timestamptz '1970-01-01'` in a routine was another instant. PostgreSQL keeps that of the session's first run of the statement.
- **Cause:** All sessions share a routine's bound statements, so its literals are converted at run time.
- **Fix:** `RoutineLiterals` keeps, per session, the context of each such statement's first run. That includes an assigned literal, but not the default of a variable, as in PostgreSQL 15.
- **Not copied:** PostgreSQL also reads them again whenever it discards the plan, as after an automatic `ANALYZE`.
- **Test:** `TellerSqlTest`, with `teller-routine-evaluation.sql`.
- **Cost:** One lookup per statement with such a literal. `'now'` in a routine no longer follows the clock, as in PostgreSQL.
