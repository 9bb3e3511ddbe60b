# A key with a subquery had to be repeated in the same spelling

- **Found by:** the engineer of SQL answers, by comparing with PostgreSQL.
- **Symptom:** `SELECT n + (SELECT t.n) ... GROUP BY n + (SELECT n)` got 42803, and the same with `DISTINCT ON` 42P10.
- **Cause:** Each occurrence of a subquery has column ids of its own, so keys were matched by their syntax, and only with whole select items.
- **Fix:** `ValueEquivalence` compares the bound forms, with ids relative to each subquery's first one.
- **Test:** `OpenQueryBugsTest`, `teller-repeated-keys.sql`.
