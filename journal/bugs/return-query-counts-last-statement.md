# `RETURN QUERY EXECUTE` counted only its last statement

- **Found by:** the tester of recent fixes to routines.
- **Symptom:** After `RETURN QUERY EXECUTE 'SELECT 1; SELECT 2 WHERE false'`, `FOUND` was false.
- **Cause:** Each statement overwrote `FOUND` and `ROW_COUNT`.
- **Fix:** `Interpreter.emitRows` adds up the statements' rows.
- **Test:** `TellerSqlTest`, with `teller-routine-evaluation.sql`.
