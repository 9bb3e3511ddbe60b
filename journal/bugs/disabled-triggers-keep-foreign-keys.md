# DISABLE TRIGGER ALL leaves foreign keys and their actions on

- **Found by:** comparing with PostgreSQL.
- **Symptom:** After `DISABLE TRIGGER ALL`, a `DELETE` still cascades, and a missing parent still gives 23503. PostgreSQL keeps the referencing rows.
- **Cause:** Foreign keys are no triggers here, and the catalog has no state for a suspended one.
- **Status:** Open, and not attempted. A clustered row needs its parent's key, so a suspended key would have to store rows without a parent beyond one statement.
  Refusing the statement would break `pg_restore --disable-triggers`.
- **Test:** `OpenTriggerAndPrivilegeBugsTest`, as an expected failure.
