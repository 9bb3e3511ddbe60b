# A query that groups by a primary key cannot select a `json` column (open)

- **Found by:** comparing with PostgreSQL.
- **Symptom:** `SELECT body FROM messages GROUP BY id` gets 42883 if `body` is `json`. PostgreSQL accepts it.
- **Cause:** Probably the dependent column becomes a grouping key, and `json` has no equality. That is not confirmed.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.groupByAPrimaryKeyAllowsAJsonColumn`.
