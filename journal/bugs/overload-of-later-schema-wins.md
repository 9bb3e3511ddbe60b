# A call chose another overload than PostgreSQL, and `RETURN QUERY EXECUTE` lost rows

- **Found by:** `SessionScriptGenerator`, which compares random sessions with PostgreSQL.
- **Overloads:** `f(int)` of a later schema won over `f(VARIADIC int[])` of an earlier one, and an ambiguous call chose the overload without `VARIADIC`.
  That preference was a tie-break of all candidates. PostgreSQL applies it, after the order of the schemas, only to overloads with the same argument types. So does `RoutineCallBinder` now.
- **Several statements:** `RETURN QUERY EXECUTE 'SELECT 1; SELECT 2'` returned only the last query's rows. It now returns all, and a `FOR` loop over such a text gets 42P11.
- **Test:** `LedgerSchemaTest.agreesOnRandomSessions`, and `teller-routine-evaluation.sql`.
