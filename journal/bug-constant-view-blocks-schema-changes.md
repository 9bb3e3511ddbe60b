# A writer that read a view without tables blocks schema changes (open)

- **Found by:** a tester of SQL.
- **Symptom:** An unrelated `CREATE TABLE` waits until that writer ends.
- **Cause:** No table's fence covers such a view, so the writer holds a shared lock on the catalog's version.
- **Attempt:** With validation only at the commit, the writer saw the old view and then a migration's rows, which `SchemaChangeIsolationTest` forbids.
- **Test:** `MigrationVisibilityTest.writerThatReadAViewWithoutTablesBlocksNoOtherChange`, an expected failure.
