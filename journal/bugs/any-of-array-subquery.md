# `= ANY (ARRAY(query))` compared only the extremes

- **Found by:** the tester of queries.
- **Symptom:** `2 = ANY (ARRAY(SELECT generate_series(1, 3)))` was false, and a `DELETE` with `<> ALL (ARRAY(...))`
  removed 8 rows instead of 1.
- **Cause:** The parser used one node for a written `ARRAY(query)` and for the subquery of `> ANY (query)`. The binder
  reduced both to the minimum and the maximum, which is invalid for equality.
- **Fix:** The subquery of a quantifier has its own node, `QuantifiedSubquery`. Rows that were deleted wrongly leave no
  trace.
- **Test:** `LivePostgresTest`, with `live-subqueries.sql`.
- **Cost:** A written `ARRAY(query)` is built whole, so the limit on array elements applies to it.
