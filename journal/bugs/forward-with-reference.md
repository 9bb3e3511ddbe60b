# `WITH RECURSIVE` did not see later queries

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** A forward reference got 42P01, or silently read a table of the same name.
- **Cause:** Each query was bound in the scope of the earlier ones.
- **Fix:** With `RECURSIVE`, all names are in scope, and a query is bound at its first use. Mutual recursion gets 0A000,
  as in PostgreSQL.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
