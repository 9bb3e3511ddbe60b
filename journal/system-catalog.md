# The system catalog, enums and computed indexes

## Problem

psql's `\d`, pgjdbc's `getObject` on a jsonb column and every migration tool query `pg_catalog`. Their queries join up to nine relations.

## Options

| Option | Verdict |
|---|---|
| Recognize the tools' query texts | Breaks with each version of a tool. |
| A Java system view per relation | Most of the columns are constants, and system views cannot see a transaction's private catalog. |
| Eleven narrow tables from Java, with the relations and functions as SQL over them | Chosen. A new column is one line of SQL. |

The tables are arrays that a function returns, so the planner needed no change. With psql's and pgjdbc's queries at hand, the first
comparison with PostgreSQL differed in one row: a procedure with one output has the result type `record`.

## Enums

A value is its sort key together with its label. Comparison, index keys and output then need no catalog, on any node. The cost is the
label's bytes in each row, and that `RENAME VALUE` would need a rewrite. Sort keys are 2^30 apart, so `ADD VALUE ... BEFORE` changes no row.
Storing text with a `CHECK` was rejected, because it sorts alphabetically.

## Expression indexes

A hidden stored column would have reused the plain index code, but it widens every row and adds a fill phase to the online build. An
expression key is instead a negative entry in the index's column list. Code that overlooks it fails at once, where a real column number would
have given wrong rows. Two traps were found by reading: a hint can name a row that has since left a partial index, and an update that
loads only some column groups sees NULLs in the others, which `coalesce` or `IS NULL` turn into false duplicates.
