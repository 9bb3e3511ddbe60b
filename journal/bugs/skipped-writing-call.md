# A writing function ran although its condition skips it

- **Found by:** the tester of clients.
- **Symptom:** `SELECT * FROM pay_order(1) WHERE NOT EXISTS (...)` and a subquery in an untaken `CASE` branch committed
  their payments. `DISTINCT ON`, an uncorrelated `EXISTS` and row comparisons called too often.
- **Cause:** An uncorrelated subquery was the build side of a join, which always runs. A condition without columns ran
  after `FROM`. A row comparison repeated the syntax of its fields.
- **Fix:** Such a subquery is a shared result, which the first row that needs it computes. Conditions without columns
  run first and once. Volatile guards and row fields are computed once, and `DISTINCT ON` with `ORDER BY` precedes the
  select list.
- **Test:** `LivePostgresTest`, with `live-side-effects.sql`.
- **Cost:** These statements evaluate their volatile subqueries at the gateway, row by row.
- **First attempt:** Volatile row fields became columns, which `RETURNING` refuses, and nested rows were lost, as the
  tester of this change found. `PlanFunctions.compareRows` needs no column.
