# The row of a system relation has the type `record`

- **Found by:** the developer of the [catalog's built-in objects](catalog-omits-built-in-objects.md).
- **Symptom:** `pg_typeof` of a row of `pg_namespace` is `record`, and no cast can name that type, although `pg_type` lists it.
- **Cause:** The system's relations are bound as subqueries, whose rows are anonymous.
- **State:** Open, and not attempted.
- **Test:** `OpenDifferenceTest.rowOfASystemRelationHasItsType`, an expected failure.
