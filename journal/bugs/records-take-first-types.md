# Records were converted to the first one's field types

- **Found by:** the tester of drivers.
- **Symptom:** `ARRAY[ROW('fee', 0), ROW('interest', 12.75)]` had 13. Set operations, `CASE`, `lag` and recursive queries did the same.
- **Cause:** the common type of two records was the first.
- **Fix:** `CommonRowTypes` gives each field a type that holds both values with the same text. Without one, as for `date` and `timestamp`, the values keep
  their own types. Such records cannot be compared, as in PostgreSQL, and have no binary output (0A000). A recursive term is bound again with the wider fields.
- **Test:** `CompositeValueTest`.
