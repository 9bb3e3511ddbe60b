# Windows, correlated subqueries and new types

## Problem

Auditors' SQL failed with 0A000: no window function, grouping set, `LATERAL`, recursion, array or JSON, and a correlated
subquery could have no `LIMIT`. The planner, the exchanges and the vectorized operators all switch over the kinds of
operators and aggregates, so each new kind costs code in each of them. The choices below minimize new kinds. They were
made on that ground and on correctness; the alternatives were not built, and none was timed.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Subqueries that no join expresses | One `Apply` operator. An outer column becomes a parameter with a negative index, so the planner seeks indexes by it with no new rule. | A decorrelation rule per operator. It is set-oriented, but for "the last 3 postings of each account" it numbers all postings, where `Apply` seeks 3. The price of `Apply` is a round trip per outer row. |
| The working table of a recursion | The same kind of parameter, holding the previous round's rows. | A scan node with its own state in the task. |
| Grouping sets | `Unnest` repeats each row per set below one ordinary aggregation, so partial aggregation still runs at the data. A full join adds the empty set's row for empty input. | `UNION ALL` of one aggregation per set, which reads the input once per set. |
| Over 25 new aggregates | Two states, a list of rows and exact sums of powers, each followed by a scalar function. | One accumulator each. `variance` as `sum(x*x)` in the binder was wrong for `DISTINCT`, since -2 and 2 have one square. |
| Sliding frames | Suffix states before a pivot and one accumulator after it. | Inverse functions, which `min` lacks and which drift for floats. |
| `x > ALL (subquery)` | An array of the minimum, the maximum and any NULL. | An array of all rows, which every outer row would scan. |
| `jsonb` | Canonical text, parsed per operator. | A binary tree format, which would be faster for large documents. |

## What the tests found

- The first run of the written queries failed for every `Apply` and recursion: a copy of the evaluation context, made to
  attach cancellation, dropped the bound parameters.
- `real IN (0.1, 0.2)` compares as `real` in PostgreSQL, although `real = 0.1` compares as `double precision`.
- `UNION` and `count(DISTINCT)` accepted `json`, which has no equality.

## sqllogictest

`SqlLogicTest` with seed 1 took 201,116 queries from 207 files, on single nodes against PostgreSQL 15.

| Outcome | Queries |
|---|---|
| Same column names, types and rows | 200,760 |
| Failed in PostgreSQL | 346 |
| Failed only in Muro | 9 |
| Another answer | 1 |

The other answer had the right row and the wrong type: `nullif(real, integer)` was `double precision`. That is fixed and
is a case of `LivePostgresTest`; the sample was not run again afterwards. All nine failures are an overflow or a division
by zero in a condition that PostgreSQL removes while planning, because a comparison with the constant NULL cannot be true.
