# A result column did not name its table

- **Found by:** the tester of clients.
- **Symptom:** pgjdbc's `getTableName` was empty, `isAutoIncrement` was false for a `serial` key, and `updateRow` got 42601.
- **Cause:** RowDescription had 0 for the table and the column.
- **Fix:** The binder follows unchanged columns through subqueries and `WITH` to their table or view.
- **First attempt:** An OID was a hash of the name, and pgjdbc caches column names by OID. The tester of SQL replaced a table, after which `updateRow`
  overwrote another column. New tables and views now get random OIDs. The driver's catalog query also made a writer fail after any schema change,
  so the commit now repeats up to 32 such queries and compares their rows. Retaining their parameters outside the memory ledger let a tester end a node; they are now
  charged, up to 1 MiB each.
- **Cost:** As with PostgreSQL, pgjdbc now queries `pg_catalog` once per connection and column for `getColumnTypeName` or `isNullable`. Binding a query hashes the names of all tables.
- **Test:** `ResultSourceTest`.
