# An added column skipped a number

- **Found by:** a comparison of the system catalog with PostgreSQL's.
- **Symptom:** In a table that was created without a primary key, or after a failed `ADD COLUMN`, the next column's `attnum` was one too high.
  So was `relnatts`.
- **Cause:** The number was the column's index in the stored row, which also has the generated key and the placeholders of failed additions.
- **Fix:** The system catalog and `RowDescription` use `TableDescriptor.computeColumnNumber`, which skips both. Numbers are not stored, so released tables
  get the right ones too.
- **Limit:** A placeholder that an earlier release left looks like a dropped column, and keeps its gap in all catalogs alike.
- **Test:** `ColumnNumberTest`, `MissingFeatureTest.addedColumnOfKeylessTableHasTheNextNumber`.
