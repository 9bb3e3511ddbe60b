# The time literal of a prepared statement follows a later `SET TimeZone` (open)

- **Found by:** the tester of clients.
- **Symptom:** After `SET TimeZone` or `SET DateStyle`, a prepared statement reads its literals anew. PostgreSQL kept
  their values.
- **Cause:** Sessions share plans, so a literal that depends on the session is read at each execution.
- **Fix:** None, since PostgreSQL has no fixed answer to agree with: on 15.18 the same prepared statement switched to
  the new zone after an `ANALYZE` of its table, which autovacuum can run at any time. Muro always gives that later
  answer.
- **Test:** `PostgresDifferenceTest.readsATimeLiteralWhenItsStatementIsPrepared`, an expected failure.
