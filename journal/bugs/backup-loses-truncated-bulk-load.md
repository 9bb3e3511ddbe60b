# A backup loses the rows of a bulk-loaded table that is truncated

- **Found by:** a reviewer of the code, and then reproduced in the simulator.
- **Symptom:** A restore lacked a table's last row, and nothing failed. The table was loaded with `COPY`, and truncated while the archive lagged.
- **Cause:** The load's reservation was still recorded, and was cleared by the version that created its key spaces. A backup's hold protects only against later versions.
- **Fix:** `DroppedSpanCollector` first gives a reservation the version in which it finds the key spaces unused.
- **Test:** `ArchiveHealthTest.truncatedBulkLoadedTableKeepsItsChanges`.
