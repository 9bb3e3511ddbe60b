# ON CONFLICT trusted keys that a trigger had freed

- **Found by:** the testers of triggers and of public reports.
- **Symptom:** `DO NOTHING` omitted rows whose key a `BEFORE` trigger had freed, and `DO UPDATE` gave 21000. A change that a trigger skipped suppressed the row's next one.
- **Cause:** `ModifiedRows` keeps the keys of the statement's rows, whatever happens to them later. A row was claimed before its triggers ran.
- **Fix:** Once a routine has written the table, a remembered key is only a reason to write the pending rows and look the key up. A row is claimed after its
  triggers have accepted the change. As in PostgreSQL, `DO UPDATE` of a row that a trigger has written gives 21000.
- **Test:** `ledger-event-order.sql`, which also has `MERGE` and `WITH`.
