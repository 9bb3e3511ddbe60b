# Some statements skipped a privilege, and a default needed one too many

- **Found by:** the testers of privileges and of public reports, and by comparing with PostgreSQL.
- **Symptom:** `ON CONFLICT ON CONSTRAINT` looked rows up by an unreadable column. A grant on one column permitted `LOCK`, and a temporary view permitted it on any
  table. `lastval` and casts needed no privilege, and `information_schema` listed everything. A default's function needed `USAGE` on its schema.
- **Cause:** Each binder names its own requirements, and these lacked one. "The whole table" and "any column" had the same column index.
- **Fix:** They have PostgreSQL's requirements. `Requirement.TABLE_LOCK` accepts the privileges that PostgreSQL does, also for a view's owner.
- **Test:** `ledger-privileges.sql`.
