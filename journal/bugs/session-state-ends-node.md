# A session's cursors or savepoints end the node

- **Found by** the testers of drivers and of overload.
- **Symptom:** `OutOfMemoryError` from open cursors over computed rows, from held cursors with large parameters, and from `SET` under many savepoints.
- **Cause:** no account counted these, and `HeapGuard` measures the heap only when its count of allocations is high.
- **Fix:** each structure of a session now counts:

| Structure | Bound |
|---|---|
| A projection's batch of strings or of over 32 columns | The query's account |
| A held cursor's parameters | Dropped, since its rows are stored |
| Large statements that only a portal keeps; long names | The session's account |
| Operators and small statements of portals; `PREPARE` | `HeapGuard` |
| Copies of the settings; catalogs under savepoints; old catalogs of prepared statements | `HeapGuard` |

  A session with many portals, savepoints or statements is refused before the small allocations of others are.
- **Not done:** the ledger for savepoints. Its third of the heap would refuse long transactions with pgjdbc's `autosave` that succeed today.
- **Cost:** a query that computes strings reserves about 1 MiB more.
- **Test:** `MemoryLimitTest.cursorsAreLimitedTogether`, `heldCursorsRetainNoParameters` and `settingsUnderSavepointsAreLimitedTogether`.
