# The time literal of a prepared statement follows a later `SET TimeZone`

- **Found by:** the tester of clients.
- **Symptom:** After `SET TimeZone` or `SET DateStyle`, a prepared statement reads its literals anew. PostgreSQL kept
  their values.
- **Cause:** Sessions share plans, so a literal that depends on the session is read at each execution.
- **Fix:** Parse records a `LiteralContext` with the zone, the style and the transaction's time, and each execution reads
  the literals in that. Plans stay shared. PostgreSQL reads them anew when it happens to replan, as after an `ANALYZE`; Muro never does.
- **Cost:** As in PostgreSQL, `'today'` and `'now'` in a prepared statement keep the time of its Parse.
- **Test:** `PostgresDifferenceTest.readsATimeLiteralWhenItsStatementIsPrepared`.
