# A resumed batch stored values of a dropped type (fixed)

- **Found by:** the tester of clients.
- **Symptom:** A failed batch was resumed after its enum had been created again in another order. `WHERE state = 'open'` then returned a row that printed `closed`. A composite type with swapped field types gave a `ClassCastException`.
- **Cause:** Chunks keep sort keys and field values. The batch compared only the field names of its stored types with the current ones.
- **Fix:** Enum values are looked up by label, and a missing one gives 22P02. A row type counts as outdated if any nested kind, modifier, enum or domain differs.
- **Test:** `BatchSqlTest.storesNoValueOfAnEarlierTypeDefinition`.
- **A second form,** from the same tester: `ALTER COLUMN TYPE` during a batch of whole rows stored 1.75 in a `bigint` column. 0c2ac4b6 did not.
