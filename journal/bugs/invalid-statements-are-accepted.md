# Statements that PostgreSQL refuses are accepted (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** An `UPDATE` that exchanges unique keys (23505 there), a SQL routine with a wrong name in its string body (42703), and an index on `json` (42704) succeed.
- **Cause:** Unique keys are checked at the statement's end, and a string body at its first call. Indexes have no operator classes.
- **Fix:** None, since a refusal would [break programs that follow the released manual](documented-statement-differences.md).
- **Test:** `OpenDifferenceTest.invalidStatementIsRefused`.
