# Many readers of the system catalog end the node

- **Found by** the tester of overload.
- **Symptom:** 300 concurrent queries of `information_schema.columns` over 800 tables starved the node, and then ended it with `OutOfMemoryError`.
- **Cause:** each execution computed all rows of all catalog tables, and no account counted them.
- **Fix:** concurrent executions with the same catalog and search path share one instance, which only they keep reachable. Computing one counts in `HeapGuard`, and can be cancelled.
- **Result:** with a heap of 400 MiB on four shared cores, 71 of the 300 are answered and the others get 53200. A one-row `UPDATE` beside them still waited up to 7.9 s, against 48 to 100 s before.
- **Test:** `SharedCatalogRowsTest`.
