# `(SELECT ... LIMIT 1) ORDER BY ...` limited before it sorted

- **Found by:** the tester of clients.
- **Symptom:** It returned another row than PostgreSQL.
- **Cause:** The parenthesized query was a subquery, whereas PostgreSQL adds the outer clauses to it.
- **Fix:** The parser merges them, unless a clause occurs in both, which PostgreSQL refuses.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
