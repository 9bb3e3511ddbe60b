# `restore --table` copied a lost table without an error (fixed)

- **Found by:** the tester of the operator's tools, by reading.
- **Symptom:** a table that failed with XX001 after a recovery was backed up. Its restore under a new name served the remaining rows as complete.
- **Cause:** only the binder checked the table's mark.
- **Fix:** the extraction checks it too.
- **Test:** `AbandonedCatalogTest.tableWhoseCopyLacksAnAddedDefaultFailsUntilItsLossIsAccepted`.
