# Reading only the needed rows

## Problem

Common forms scanned a table that had a usable index: `OR`, lists of composite keys, `max`, subqueries, and `LIMIT` above a join.
A writing transaction locks what it reads, so `UPDATE ... WHERE id = 5 OR id = 6` blocked every other writer of the table.
The differential tests compared only answers, and so missed all of them. `RowsReadTest` now compares the rows read too.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| How does an `OR` drop duplicates? | Each seek filters out the rows that an earlier operand matches. It streams, also in a lookup join. | A set of primary keys needs memory for each outer row, and the key among the columns. |
| How is a range of a grandchild's key read? | Through the primary key index of its nearest ancestor | A global index on the key adds a write, often in another group, to each insert. |
| Is a subquery a join, or does it run per row? | The statement is planned in both forms. | A fixed rule is wrong either for audits or for tellers. |
| When do parameters get a plan of their own? | Per class of values with similar row counts, at most eight | PostgreSQL plans each execution until a generic plan seems as cheap. A plan costs several times a point read. |
| Which literals become parameters? | Only those that have varied between two texts | With all of them, `status = 'open'` would need a class to reach its partial index. |

## Results

c18afc5e against 5093df8a, each as one node with a 2 GB heap and no warm-up. Nodes and clients shared four Xeon cores of a
machine that ran other builds. The tables had 10,000 customers, 20,000 accounts, 60,000 legs and 200,000 postings, a fifth of them of one account.
The builds alternated three times. Each time is the median of those rounds, and a round is the fastest of three executions in `psql`.

| Statement | Before, ms | After, ms |
|---|---|---|
| `account_id = 77 OR payee_id = 77` | 21 | 1.7 |
| `UPDATE` with `id = 5 OR id = 6` | 21 | 4.8 |
| A list of 1,000 composite keys | 966 | 36 |
| `UPDATE` of a range of a grandchild's key | 32 | 4.8 |
| `max` of the busy account's times | 7.7 | 0.6 |
| A key from a scalar subquery | 24 | 1.0 |
| A correlated sum for one customer | 40 | 1.4 |
| `EXISTS` for the busy account | 61 | 0.5 |
| A join with `ORDER BY` and `LIMIT 20` | 43 | 0.8 |
| A sort whose first key has an index, with `LIMIT 20` | 35 | 3.8 |
| A running sum with `LIMIT 20` | 124 | 0.9 |
| An outer join for one customer | 24 | 0.6 |
| A row `IN` as a value, 2,000 by 2,000 rows | 4,995 | 17 |
| `status = $1` with a rare status and `LIMIT 20` | 1,033 | 1.0 |
| `$1 IS NULL OR account_id = $1` with `LIMIT 20` | 259 | 0.5 |

`pgbench -c 16 -j 2 -T 3` ran one statement on a random account. The table gives thousands of statements per second in the three rounds.

| Statement | Protocol | Before | After |
|---|---|---|---|
| `SELECT` | Literals | 15, 15, 16 | 74, 86, 105 |
| `SELECT` | Prepared | 85, 104, 111 | 92, 113, 111 |
| `UPDATE` | Literals | 5.1, 3.2, 4.2 | 13.5, 12.3, 11.9 |
| `UPDATE` | Prepared | 15.0, 10.3, 12.0 | 13.8, 11.2, 13.1 |

By the medians, literals reach 78% of the prepared rate for reads and 94% for writes. The prepared rates of the builds differ by less than the rounds do.

## What failed

- A template converted `'3'` to an interval before it knew the column's fields, so an `interval day` column stored 0. Intervals now stay in the text.
- A plan keeps its search, to describe its operators lazily. Once the search held the parameters, 120 held cursors with 4 MB each filled the heap. `MemoryLimitTest` found that.
- `Apply` took 1,024 outer rows at once, which defeated a limit above it. Only the count of rows read showed it.
- A range through an ancestor's index [also reads the parents without children](bugs/range-reads-childless-parents.md).
