# Exports and stale readers got 40001 after a schema change

- **Found by:** the tester of connectors, and the tester who checked recorded histories.
- **Symptom:** In an open reader, `COPY TO` of an altered or dropped table failed. A reader that allowed stale reads got 40001 for
  a newer table.
- **Cause:** Only a `SELECT` was bound to the snapshot's catalog, and only a fresh snapshot could look that catalog up.
- **Fix:** `COPY TO` and `EXPLAIN` of a query are bound to it too, and every snapshot can look it up. The newer table gives 42P01.
- **Test:** `ReaderCatalogTest.exportKeepsItsSnapshot` and `staleReaderNamesATableThatIsNewerThanItsSnapshot`.
