# The second of two subqueries failed with XX000

- **Found by:** new seeds of the comparison of random queries. It was a regression of [an earlier fix](failure-for-discarded-rows.md).
- **Symptom:** `a > ALL (... WHERE e.id = o.id * 9) OR b > ALL (... WHERE e.id = o.id * 9)` gave "parameter -21 is not bound".
- **Cause:** The product is computed only where the first subquery is false. The restriction of the second subquery repeated that
  expression over a copy of the outer rows, which lacks the first one's result.
- **Fix:** Such an optional restriction is omitted.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
