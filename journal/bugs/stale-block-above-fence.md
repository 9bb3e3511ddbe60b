# A stale block that began during a migration's commit got 40001

- **Found by:** the tester of the fixes to catalog reads.
- **Symptom:** A stale `READ ONLY` block called a routine and then read a table. During migrations, up to 5% failed.
- **Cause:** Only fresh snapshots waited for an announced fence. A stale one can lie above the fence too, and met it after the
  first result, when no replay is possible.
- **Fix:** A stale block waits for that change as well, unless the system group is unreachable.
- **Cost:** Its first statement can wait for a schema change's commit.
- **Test:** `StaleBlockMigrationTest`.
