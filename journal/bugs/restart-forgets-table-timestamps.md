# A cut-off site refused stale reads of unchanged tables

- **Found by:** the tester of the core.
- **Symptom:** After any schema change shortly before the cut, a restarted node gave 57P03 for every table. A changed routine did so without a restart.
- **Cause:** Its copies were older than its catalog. `TableTimestamps` tells which tables they can still serve, but existed only in memory, and dated all
  tables anew for any routine, comment or owner of a new table.
- **Fix:** The cache stores the timestamps before each catalog. A routine counts only for the statements that name it. Grants still count for all tables,
  since a later grant must not show earlier rows.
- **Cost:** A second synced file for each stored catalog. The previous release ignores it.
- **Test:** `StaleBlockMigrationTest.copyBelowTheCatalogServesUnchangedDefinitionsAlsoAfterARestart`.
