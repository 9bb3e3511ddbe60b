# A batch passed stored rows as the table's new row type

- **Found by:** the tester of the operator's tools.
- **Symptom:** a batch had selected whole rows, and a migration replaced a column. The remaining chunks committed values of other columns, and the job succeeded.
- **Cause:** the chunks kept their values by position, while the statement took their named type in its current definition.
- **Fix:** if the field names differ, the parameter gets a type of its own with the stored fields. It converts to no other, so such a statement fails, and a corrected one can read the
  fields. Each chunk checks that again after it has bound the statement. Matching by name cannot tell a renamed column from a replaced one.
- **Test:** `BatchSqlTest.storedRowsKeepTheirFieldsWhenTheTableChanges`.
