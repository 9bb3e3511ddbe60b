# A system index was not found by name

- **Found by:** the tester of the [catalog's built-in objects](catalog-omits-built-in-objects.md).
- **Symptom:** `pg_class` lists `pg_class_oid_index`, but its cast to `regclass` got 42P01.
- **Cause:** The binder resolved an unqualified literal among the system's tables and views only, and so took the name for a user's absent relation.
- **Fix:** `NameStringBinder` also looks among the system's indexes.
- **Test:** `teller-object-identifiers.sql`.
