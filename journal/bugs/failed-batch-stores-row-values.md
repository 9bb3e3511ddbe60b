# A failed batch still stored a constrained table's values

- **Found by:** the tester of the [first fix](failed-job-stores-row-values.md).
- **Symptom:** A value was on a forbidden site's disk if only the batch's statement used the table, or if the error was of class 42, as from `nextval(name)`.
- **Cause:** Only the tables of the query counted, and class 42 was assumed to quote no row.
- **Fix:** The tables of the statement count too. Of class 42, only 42501 and the errors of binding the two texts keep their messages.
- **Cost:** The caller sees fewer messages.
- **Test:** `PlacementConstraintTest.failedJobStoresNoValueAtAForbiddenSite`.
