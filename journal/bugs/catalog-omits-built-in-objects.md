# The system catalog omits built-in objects and reuses OIDs (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** `pg_class` and `pg_proc` have no rows for the system's relations and functions, and `pg_index.indclass` has zeros. A recreated index, sequence or routine has its predecessor's OID.
- **Cause:** The rows are computed from the user's schema, and those OIDs from names.
- **Fix:** Not attempted.
- **Test:** `OpenDifferenceTest.catalogListsBuiltInObjects` and `recreatedSequenceGetsANewOid`.
