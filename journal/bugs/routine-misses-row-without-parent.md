# A routine missed a row without its parent

- **Found by:** a comparison with PostgreSQL.
- **Symptom:** a volatile routine in a multi-row `INSERT` or `UPDATE` read the table after a row whose parent is missing. PostgreSQL shows it that row
  and checks the foreign key last. Muro sent other notices, or 23503 instead of a later row's error.
- **Cause:** a row is stored under its clustering parent. `PendingChanges` allowed orphans only if the statement could still create that parent.
- **Fix:** it also allows them if a routine reads the written table.
- **Test:** `ledger-event-order.sql`.
- **Cost:** such a statement reads its parent rows, where the commit checked them.
