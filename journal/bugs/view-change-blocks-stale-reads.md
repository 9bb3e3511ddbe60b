# A change of a view made stale reads of all tables fail

- **Found by:** a tester of transactions.
- **Symptom:** A site that was cut off just after `CREATE OR REPLACE VIEW` gave 57P03 for unrelated tables.
- **Cause:** Its copies were older than its catalog, and a view's change counted as a change of every table.
- **Fix:** It counts only for statements that use a view.
- **Test:** `ReaderCatalogTest.copyWithoutAMajorityIsReadAfterAViewWasCreated`.
