# A routine misses a row without its parent (open)

- **Found by:** a comparison with PostgreSQL.
- **Symptom:** a volatile routine in a multi-row `INSERT` reads the table after a row whose parent is missing. PostgreSQL shows it that row
  and checks the foreign key last. Muro can send other notices, or 23503 instead of a later row's error. Both refuse the statement.
- **Cause:** a row is stored under its clustering parent. `PendingChanges` allows orphans only if the statement can still create that parent.
- **Fix:** not tried. It needs orphans in every such statement, and would only choose between two errors.
- **Test:** `ParentlessRowTest`, an expected failure. Seven forms without such a routine, with duplicate keys, failed checks, notices and 20,000 rows, agreed with PostgreSQL.
