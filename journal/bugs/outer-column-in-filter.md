# An aggregate whose `FILTER` had only outer columns ran in the subquery

- **Found by:** the tester of queries.
- **Symptom:** `(SELECT count(*) FILTER (WHERE outer_column > 1))` gave a row per outer row, where PostgreSQL gives one.
- **Cause:** Only the argument decided to which query an aggregate belongs.
- **Fix:** The filter counts too. Such an aggregate now gets the documented 0A000 of all aggregates of an enclosing
  query, and one with an outer argument and an inner filter works.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
