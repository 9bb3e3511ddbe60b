# The row of a system relation has the type `record`

- **Found by:** the developer of the [catalog's built-in objects](catalog-omits-built-in-objects.md).
- **Symptom:** `pg_typeof` of a row of `pg_namespace` is `record`, and no cast can name that type, although `pg_type` lists it.
- **Cause:** The system's relations are bound as subqueries, whose rows are anonymous.
- **A second form,** from the tester of those fixes: a `record` variable keeps its declared type after a table's row is assigned to it.
- **State:** Open, and not attempted. Row types are resolved by name in the stored catalog, which has no system relations, and a routine holds every row as an unnamed one. Only the result of `pg_typeof` differs.
- **Test:** `OpenDifferenceTest.rowOfASystemRelationHasItsType` and `recordVariableHasTheTypeOfItsRow`, expected failures.
