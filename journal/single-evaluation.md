# Evaluating a subplan once

## Problem

The binder copied a subplan wherever it was needed twice: for each reference to a `WITH` query, for the outer rows of a
decorrelated subquery, and for the two joins of an `IN` value. The planner pruned columns and chose an index for each copy
by itself. With `LIMIT 10` and no order, one copy read a covering index and the other the table, so an `INSERT` posted 20
items instead of 10. The differential generator had missed it because it gave every `LIMIT` a unique order, so that both
servers' rows could be compared.

## Options

| Option | Verdict |
|---|---|
| Materialize every `WITH` query with two references, as PostgreSQL does | Correct, but all rows of a large query would travel to the gateway, and no predicate or co-located join would reach its tables. |
| Add a unique tie-breaker to each limit and window | Does not cover volatile functions or float sums, and turns a streaming `LIMIT` into a sort. |
| Run the subquery per outer row (`Apply`) if the outer rows are not repeatable | One round trip per row, for every dividing subquery above a window. |
| Inline what is provably repeatable, and materialize the rest | Chosen. No repeatable query changes its plan. |

None of the rejected options was built. The binder marks a subplan `Shared`. The planner counts its occurrences, inlines a
single one, and otherwise defines it at the root of the innermost `Apply` or recursion whose parameters it reads. The rows
live in the root stage, so the search penalizes any exchange above a scan of them. Broadcasting them would need a buffer that several
task threads share; key filters and lookup joins already cover a small result joined with a large table.

## Audit of the other rewrites

| Rewrite | Finding |
|---|---|
| Decorrelation of a volatile subquery | Ran once for all outer rows. Now an `Apply`. |
| Decorrelation by distinct outer values | Merged 2.0 with 2.00. Their text is now a key too. |
| Top-N sort and partial limits | Each evaluated `OFFSET floor(random() * n)` again, so the usual way to draw a row often returned none. |
| `> ANY (subquery)` | Evaluated a volatile output three times. |
| Column pruning, projection below a limit | Changed how often a volatile call runs, which matters once calls have side effects. |
| Predicate pushdown and inference, eager aggregation, view inlining, read shipping | No fault found. |

The generator now also writes queries whose rows are arbitrary but whose result is not, such as the size of a self-join.
