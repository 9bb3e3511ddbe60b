# Some functions differed from PostgreSQL for unusual values

- **Found by:** 92,000 calls of all functions, operators and casts in PostgreSQL's catalog with boundary values, and the tester of queries.
- **Symptom:** A JSON path element `' 1'` selected nothing, `avg` of -0 was -0, a numeric power of ten had another scale, shifts of
  `smallint` were ambiguous, `AT TIME ZONE` kept an interval's fraction of a second, `to_date` subtracted a negative ISO weekday, and
  `LIMIT` was evaluated before `OFFSET`.
- **Cause:** Each was a detail that PostgreSQL does not document.
- **Fix:** Each follows PostgreSQL. Results of its own integer overflows, such as `right(text, -2147483648)`, are not copied.
- **Test:** `live-edge-cases.sql` and `teller-first-error.sql`.
