# Row values were nested or compared wrongly

- **Found by:** the testers of applications and of public reports.
- **Symptom:** the alias of a scalar function was a row unless its column was called `value`, and any other item with that one column was a scalar. A function returned
  `(XA)` for a row with one field. `ROW(a.*) = ROW(b.*)` was true or false with a NULL field.
- **Cause:** each case was decided by a column's name or count. Rows with a star were compared as records.
- **Fix:** each FROM item declares what its alias stands for. A result is unpacked by its type. Stars are expanded before a comparison, `IN` or `IS DISTINCT FROM`.
- **Test:** `CompositeValueTest`.
- **Also:** a function with one composite output has that type's fields in `FROM`, and its dump restores. Older views keep the one column.
