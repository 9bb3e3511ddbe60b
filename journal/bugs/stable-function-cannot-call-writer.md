# A stable function could not call a writing one

- **Found by** a reviewer of the code, and confirmed against PostgreSQL, which allows it. Muro fails with 0A000 and writes nothing.
- **Cause:** A statement of a non-volatile routine is refused if it may write through another routine.
- **Fix:** If a non-volatile routine may reach a volatile one that writes, the statement is bound again with that call as a writing one, so it runs once per row, on the statement's snapshot.
  Where no writing function can be called, as inside `UPDATE`, the first binding stays, and `RoutineExecution` refuses the write when it is reached. So a branch that only logs an error breaks no such statement.
- **Cost:** A query with such a function is bound twice, and runs as a read-write transaction even if it never writes. At a cut-off site it needs `BEGIN READ ONLY`.
- **Test:** `TellerSqlTest`, with `teller-routine-evaluation.sql`.
