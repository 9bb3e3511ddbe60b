# The system catalog omitted built-in objects, and reused OIDs

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** `pg_class` and `pg_proc` had no rows for the system's relations and functions, and `pg_index.indclass` had zeros. A recreated index, sequence, routine, type, constraint, trigger or schema had its predecessor's OID.
- **Cause:** The rows were computed from the user's schema, and those OIDs from names.
- **Fix:** Each new object gets a random OID, which the catalog stores under one of `ObjectKeys` once an upgrade is finalized. Existing objects keep theirs.
  `BuiltInRows` adds the system's relations with their columns, the scalar functions and the default operator classes.
- **Cost:** About 40 bytes in the catalog per object. A query of the system catalog reads some hundred more rows.
- **Second fix:** `built-in-functions.txt` lists the aggregates, window and set-returning functions and those of the system catalog, for `pg_proc` and `pg_aggregate`. Extensions' functions and operator classes are their members in `pg_depend`.
  The system's relations have row types and view definitions, and include `pg_locks` and `pg_stat_activity`. `system-indexes.txt` lists PostgreSQL's indexes over the columns that they have.
- **The same kind:** `IndexRows` describes an index as it was declared: its method, classes, `INCLUDE` columns, order of nulls and column names, and a GIN index's keys instead of an internal call.
  After a repeated key, the definition gave later keys the wrong class and order. A row type was no `regtype` unless a user's type existed, and a composite type no `regclass` (the tester of clients).
- **Its cost:** A cast of a computed value to `regtype` always runs at the gateway, as it did once a user's type existed.
- **Test:** `TellerSqlTest`, with `teller-object-identifiers.sql`, and `BuiltInCoverageTest.catalogDescribesEachFunctionThatBinds`.
