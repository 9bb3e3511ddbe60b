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
- **Still open:** A subquery that becomes a join runs for all outer rows before the first is output
  (`PostgresDifferenceTest.runsNoSubqueryBeyondTheLimit`, an expected failure). Running it per row would take a round trip for each. A volatile condition guards only a subquery with side effects,
  since computing it ahead would reorder the calls of the select list.
  A `FOR` loop likewise computes all rows before its first iteration (`OpenDifferenceTest.loopComputesNoRowFarBeyondItsExit`).
- **First attempt:** Each restriction copied the earlier ones, so the tester of this change got 54001 for ten
  subqueries. Those against overflow now copy only the plain input, and at most 100 operators per statement
  (`PlanGrowthTest`).
