# A failed job stored a constrained table's values at forbidden sites

- **Found by:** the reviewer of the [fix for constraints](batch-chunks-ignore-constraint.md).
- **Symptom:** The duplicate key of a failed index build, and the value that a batch could not cast, were on the disk of a forbidden site.
- **Cause:** The job's record and the catalog store the error in the system group.
- **Fix:** Such an error keeps its SQLSTATE, and loses the texts that can quote a row. A batch is covered if its query or [its statement](failed-batch-stores-row-values.md) uses the table.
- **Cost:** The caller does not see the value either.
- **Test:** `PlacementConstraintTest.failedJobStoresNoValueAtAForbiddenSite`.
