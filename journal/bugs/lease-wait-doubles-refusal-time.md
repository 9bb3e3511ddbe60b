# A read-only transaction was refused after 7 s

- **Found by:** `muro check`, seed 64.
- **Symptom:** While a group's voters were reachable but had no leader, a first query got 57P03 after 7 to 8 s.
- **Cause:** It waited 3.4 s for its snapshot, and then 3.4 s for the leases on its tables' definitions. Sessions share those, so they have no
  statement's deadline.
- **Fix:** The leases are requested before the snapshot is opened.
- **Test:** `ReaderCatalogTest.readerIsRefusedWithinFiveSecondsWhileNoGroupHasALeader`.
