# A PL/pgSQL routine reads its time literals at each call (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** After a change of `TimeZone`, `timestamptz '1970-01-01'` in a routine is another instant. PostgreSQL keeps that of the session's first call.
- **Cause:** All sessions share a routine's bound statements, so its literals are converted at run time.
- **Fix:** Not attempted. It needs the values to be kept per session.
- **Test:** `OpenDifferenceTest.routineKeepsTheTimeLiteralOfItsFirstCall`.
