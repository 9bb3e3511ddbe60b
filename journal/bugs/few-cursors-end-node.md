# A few cursors in each of many sessions ended the node

- **Found by:** a lead from reading the code, and then a run on a node with a heap of 400 MiB.
- **Symptom:** `OutOfMemoryError` after 86 sessions had each fetched one row from five cursors over 30 computed integers.
- **Cause:** A suspended result keeps a batch of boxed values. The ledger counts that only for strings or over 32 columns, and `HeapGuard` only from a session's sixth portal on.
- **Fix:** Each result reports its largest batch to `HeapGuard`, from 16 KiB on.
- **Failed attempt:** Reserving the batch of each narrow projection in the ledger. Cursors over an aggregation, whose projection works on columns, still ended the node.
- **Test:** `MemoryLimitTest.fewCursorsOfManySessionsAreLimitedTogether`.
