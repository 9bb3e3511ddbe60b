# A parallel `pg_restore` fired triggers and lost foreign keys (fixed)

- **Found by:** the tester of clients.
- **Symptom:** `pg_restore --jobs 8` of a Muro dump created a trigger before its table's rows, which doubled balances with exit code 0. Foreign keys ran too early and were lost.
- **Cause:** `pg_depend` had no rows from indexes, constraints and triggers to their tables, or from a foreign key to the referenced index. A parallel restore orders only by those.
- **Fix:** it has them. Archives that were written before stay unsafe for `--jobs`.
- **Test:** `DumpRoundTripTest.archiveOrdersKeysAndTriggersAfterTheirTables` compares an archive's dependencies with PostgreSQL's.
