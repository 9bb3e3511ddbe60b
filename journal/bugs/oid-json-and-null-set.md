# Three expressions gave other results than PostgreSQL

- **Found by:** the engineer and the tester of SQL answers, by comparing with PostgreSQL.
- **Symptom:** `to_json(1::oid)` was a number, not a string. `generate_series(1, 3) * NULL::int` gave three rows, not one.
  `sum(DISTINCT x)` of 1e16, 1, -1e16 and 3 was 3, not 4.
- **Cause:** JSON was formatted by the Java class of a value. Sets were expanded before constants were folded. PostgreSQL removes
  duplicates by sorting, so it adds in ascending order.
- **Fix:** The binder casts an `oid` for JSON, folds a strict call with a set and a constant NULL, and orders `DISTINCT` float aggregates.
- **Cost:** Such an aggregate holds a group's values in memory, up to 4,194,304.
- **Test:** `OpenQueryBugsTest`, `teller-repeated-keys.sql`.
