# A subquery failed for rows that PostgreSQL never evaluates

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** A subquery overflowed for a row that no outer row selects, or a select item failed for a row beyond
  `LIMIT`.
- **Cause:** Subqueries become joins. Only a few functions, such as division, restricted them to the outer rows, and the
  select list ran before the limit.
- **Fix:** Any function or narrowing cast counts as able to fail unless it is listed as total. A select list that can
  fail runs after the limit, and such a conjunct of a scalar subquery over one table after the restriction. Conditions
  elsewhere still run in no fixed order, as in PostgreSQL.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql` and `ReportGenerator.generateEdgeCase`.
- **Cost:** More subqueries read their outer rows twice.
- **Batches:** A condition also failed for a later row of its batch. Filters, projections, seeks and joins now output the earlier rows
  first (`RowFailures`, `teller-first-error.sql`).
- **Joined subqueries:** A subquery that becomes a join runs for all outer rows before the first is output. Running it per row would take a round trip for each,
  so the binder adds that form only as a fallback. `QueryOutput` uses it if the join fails before the first row, and a limit or the caller can stop the subquery's runs.
  A failure that PostgreSQL also has is then reported later, after one run for each earlier outer row.
  A volatile condition guards only a subquery with side effects, since computing it ahead would reorder the calls of the select list.
- **Loops:** A `FOR` loop computed all rows first. It now reads a cursor as far ahead as PostgreSQL does (`LoopRows`). A query without side effects still reads its
  tables at once, and reports a row's failure when that row is fetched. Both are in `teller-routine-evaluation.sql`.
- **First attempt:** Each restriction copied the earlier ones, so the tester of this change got 54001 for ten
  subqueries. Those against overflow now copy only the plain input, and at most 100 operators per statement
  (`PlanGrowthTest`).
- **Locking loops:** A tester showed that a loop over `FOR UPDATE` returned rows that its body had replaced. Its query is now bound like that of a cursor.
