# `char(n)` beside `name` had another type than in PostgreSQL

- **Found by:** random expressions of `ExpressionRoundTripTest`, with seeds 304 and 322.
- **Symptom:** `coalesce` of `char(n)` or `varchar` and `name` had the first type, not `name`. Trying all pairs of string types also showed that
  `'a'::char(3) = 'a '::name` was true.
- **Cause:** All casts between string types counted as implicit. PostgreSQL casts `name` implicitly only to `text`.
- **Fix:** `Casts.keepsCommonType`. `char` compares without its padding only with `char` and `varchar`.
- **Also found:** A correlated subquery gave one result for `'a'::bpchar` and `'a '::bpchar`, since the key that tells equal outer values apart dropped the padding.
- **Test:** `TellerSqlTest`, with `teller-derived-types.sql`.
