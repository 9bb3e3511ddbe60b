# A writer that read a view without tables blocked schema changes

- **Found by:** a tester of SQL.
- **Symptom:** An unrelated `CREATE TABLE` waits until that writer ends.
- **Cause:** No table's fence covers such a view, so the writer holds a shared lock on the catalog's version.
- **Attempt:** With validation only at the commit, the writer saw the old view and then a migration's rows, which `SchemaChangeIsolationTest` forbids.
- **Fix:** The writer locks one key per view (`ViewLocks`), which only a change of that view writes. Fencing all tables at such a change
  would need no lock, but would fail every open writer.
- **Test:** `MigrationVisibilityTest`, `SchemaChangeIsolationTest`.
