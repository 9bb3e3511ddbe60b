# A system index is not found by name

- **Found by:** the tester of the [catalog's built-in objects](catalog-omits-built-in-objects.md).
- **Symptom:** `pg_class` lists `pg_class_oid_index`, but its cast to `regclass` gets 42P01, and `to_regclass` gives NULL.
- **Cause:** Not traced.
- **State:** Open, and not attempted.
- **Test:** `OpenDifferenceTest.systemIndexIsARegclass`, an expected failure.
