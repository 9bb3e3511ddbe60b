# The system catalog omits built-in objects, and reused OIDs (partly fixed)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** `pg_class` and `pg_proc` had no rows for the system's relations and functions, and `pg_index.indclass` had zeros. A recreated index, sequence, routine, type, constraint, trigger or schema had its predecessor's OID.
- **Cause:** The rows were computed from the user's schema, and those OIDs from names.
- **Fix:** Each new object gets a random OID, which the catalog stores under one of `ObjectKeys` once an upgrade is finalized. Existing objects keep theirs.
  `BuiltInRows` adds the system's relations with their columns, the scalar functions and the default operator classes.
- **Cost:** About 40 bytes in the catalog per object. A query of the system catalog reads some hundred more rows.
- **Still open:** Aggregates, window and set-returning functions, and those of `system-catalog.sql` have no rows, since no registry has their signatures. The system's relations have no indexes, row types or view definitions. `indclass` names the default B-tree class even for a GIN or `text_pattern_ops` index. Not attempted.
- **Test:** `TellerSqlTest`, with `teller-object-identifiers.sql`. `OpenDifferenceTest.catalogListsBuiltInObjects` shows the rest.
