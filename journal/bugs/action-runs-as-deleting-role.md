# A referential action ran as the role that deleted the parent

- **Found by:** the tester of privileges.
- **Symptom:** With `ON DELETE SET DEFAULT`, a role's function ran as the superuser who deleted the parent row, and made that role a superuser. The action
  also called functions without `EXECUTE`, and deleted without `DELETE`. `pg_trigger_depth()` was one too low, and a `STABLE` trigger missed the changed parent.
- **Cause:** An action used its statement's context, and passed the table's owner only to `BEFORE` trigger functions.
- **Fix:** Each action has a context of its own, with the owner's role, one more trigger level and a snapshot for stable routines. Its writer, defaults and
  conditions all use it. `Requirements.ofAction` has the privileges of the statement that PostgreSQL runs.
- **Cost:** An action on a table that the bootstrap user does not own needs the catalog's lease, like any statement of its owner.
- **Test:** `ledger-owners.sql`.
