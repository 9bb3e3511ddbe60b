# Functions ran for rows that nothing needed

**Found by** the tester of schema changes.

**Symptom.** `SELECT f(n) INTO x` and a scalar SQL function ran a writing function for all rows, and an unneeded subquery ran once.
`RETURNING currval(...)` gave the last row's value for every row, and `nextval` below `LIMIT` took extra values. `ROW_COUNT` after
`INTO` exceeded 1, and a `FOR` over no rows kept its target.

**Cause.** Operators evaluate batches of 1,024 rows, routines read each query to its end, and a join builds its subquery first.

**Fix.** A projection, filter or `VALUES` with a volatile routine or a sequence function computes one row per batch. A routine
takes only the rows that it needs. A volatile subquery of a select list runs once, when a row first needs it.

**Cost.** A batch object per row for such operators. Lookups above them merge the batches again, so they take no more round trips.

**Test.** `TellerSqlTest`, script `teller-statement-rows.sql`.
