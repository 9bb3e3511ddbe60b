# Names in strings were resolved too late

- **Found by:** a review, beside PostgreSQL 15.
- **Symptom:** a default, check, view or `RETURN` body accepted `'missing'::regclass`. Such a literal kept only a table from being dropped, so it could later denote
  another sequence, view or index. `nextval(lower('S'))` found a sequence from after the transaction's snapshot, which `nextval('s')` does not.
- **Cause:** the literals were looked up only when evaluated, and computed names in the catalog of the counters, which is the newest.
- **Fix:** the binder requires the object, or its creation by the same statement, and records it as a dependency. A computed name must exist in the statement's catalog.
  PostgreSQL finds the newer sequence under both spellings, since its catalog is outside the snapshot.
- **Also fixed:** `DROP FUNCTION IF EXISTS f(missing_type)` failed, and `pg_catalog.extract` and `pg_catalog.position` needed keywords instead of commas.
- **Test:** `teller-relation-literals.sql`, `teller-built-in-names.sql` and `MigrationVisibilityTest`.
