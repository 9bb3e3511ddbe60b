# Operands of mixed types gave other values than in PostgreSQL

- **Found by:** the testers of queries and of connectors.
- **Symptom:** `n IN ($1, $2)` with one `real` parameter deleted the row 16777217. `nullif(date, timestamp)` was a
  timestamp, `USING` of 1 and 1.00 gave 1, and `quote_literal` kept the padding of a `char`.
- **Cause:** `IN` converted its operand and all elements to one type. PostgreSQL unifies only the elements without
  columns, and then chooses an operator, which compares an integer with a `real` as `double precision`. The others each
  lacked a rule.
- **Fix:** `IN` follows those steps, and becomes an `OR` of lists if the comparisons differ in type. `nullif` keeps the
  type of a date or time, and an inner `USING` takes the side that needs no cast.
- **Test:** `RandomScalarTest` (`MIXED_TYPES`) and `LivePostgresTest`, with `live-edge-cases.sql`.
- **First attempt:** Constants beside a `varchar` got that type, so `ON CONFLICT` no longer matched a stored partial
  index, as the tester of this change found (`StoredInListTest`).
