# A result column does not name its table (open)

- **Found by:** the tester of clients.
- **Symptom:** pgjdbc's `getTableName` is empty, `isAutoIncrement` is false for a `serial` key, and `updateRow` gets 42601.
- **Cause:** RowDescription has 0 for the table and the column.
- **Fix:** None was attempted. With an OID, pgjdbc queries `pg_catalog` even for `getColumnTypeName`, which a cut-off site can refuse.
- **Test:** `PostgresDifferenceTest.describesTheTableOfAResultColumn`, an expected failure.
