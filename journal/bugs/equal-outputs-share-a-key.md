# Equal outputs shared a grouping key, and pg_typeof dropped its argument

- **Found by:** the comparison with PostgreSQL's regression queries.
- **Symptom:** `SELECT n a, n b ... GROUP BY a, ROLLUP (b)` had no subtotals with a NULL `b`. `pg_typeof(unnest(...))` gave one row, and `pg_typeof(nextval(...))` took no value.
- **Cause:** Keys were identified by their values. `pg_typeof` was bound as a constant.
- **Fix:** Equal outputs that the sets name separately get distinct expressions. `pg_typeof` evaluates its argument.
- **Test:** `teller-repeated-keys.sql`.
