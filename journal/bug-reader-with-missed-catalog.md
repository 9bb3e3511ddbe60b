# A reader got 40001 at a node that had missed a schema change

- **Found by:** `muro check`, and the tester who checked recorded histories.
- **Symptom:** A transaction began just after its site's partition, read one table, and failed on another that had been altered.
- **Cause:** It pinned the node's old catalog with a snapshot above the change's fence.
- **Fix:** The answers that give a snapshot its timestamp also report their groups' newest fences. If one is above the pinned
  catalog, the first query fetches the catalog and starts again. It does not wait for an uncommitted change.
- **Cost:** One read of the system group for a transaction that begins between a fence and the arrival of its catalog.
- **Test:** `ReaderCatalogTest.readerBeginsAtANodeThatMissedASchemaChange`.
