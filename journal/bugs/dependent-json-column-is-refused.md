# A query that groups by a primary key could not select a `json` column

- **Found by:** comparing with PostgreSQL.
- **Symptom:** `SELECT body FROM messages GROUP BY id` got 42883 if `body` was `json`. PostgreSQL accepts it.
- **Cause:** The dependent column became a grouping key, and `json` has no equality.
- **Fix:** Such a key is grouped by its text. Grouping by the value failed for documents that `jsonb` cannot hold, such as `"\u0000"`.
- **Test:** `TellerSqlTest`, with `teller-derived-types.sql`.
