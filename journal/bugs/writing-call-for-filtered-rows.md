# A writing function ran for rows that a subquery removes

- **Found by:** the tester of clients.
- **Symptom:** `FROM orders o, pay_order(o.id) WHERE NOT EXISTS (...)` paid all orders, and showed only the unpaid one.
- **Cause:** Conjuncts without subqueries ran first, volatile ones too, and the joins of subqueries came above the whole
  `FROM` clause.
- **Fix:** `FilterPlanner` moves a conjunct below the joins whose columns it does not need, and applies
  cheap conjuncts before volatile ones. A later join stays above the call: moving it below would repeat the call for each joined row, and in
  PostgreSQL that order depends on the plan.
- **Test:** `LivePostgresTest`, with `live-side-effects.sql`.
- **First attempt:** Volatile conjuncts ran after all subqueries, and so no longer guarded them, as the tester of
  this change found. As in PostgreSQL, only uncorrelated values precede them.
