# `coalesce` of `char(n)` and `name` has another type than in PostgreSQL (open)

- **Found by:** random expressions of `ExpressionRoundTripTest`, with seeds 304 and 322.
- **Symptom:** The result is `character`, and `name` in PostgreSQL.
- **Cause:** Not examined.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.commonTypeOfCharAndNameIsName`.
