# Sizes and privileges of built-in objects were NULL

- **Found by:** the tester of the change that listed built-in objects in the system catalog.
- **Symptom:** `ORDER BY pg_total_relation_size(oid) DESC` over `pg_class` returned the system's tables first, since their size was NULL. So was that of a user's empty table. `has_function_privilege` was NULL for the OID of a built-in function.
- **Cause:** The size functions took an empty relation without a name for a missing one, but the implicit cast from `oid` never gives a name. The privilege inquiry knew only users' routines.
- **Fix:** The size functions look such an OID up. Every role may execute a built-in function.
- **Still open:** The report's [row types, view definitions and operator classes](catalog-omits-built-in-objects.md).
- **Test:** `TellerSqlTest`, with `teller-object-identifiers.sql`.
