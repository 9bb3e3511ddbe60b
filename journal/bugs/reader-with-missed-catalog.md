# A reader got 40001 at a node that had missed a schema change

- **Found by:** `muro check`, and the tester who checked recorded histories.
- **Symptom:** A transaction began just after its site's partition, read one table, and failed on another that had been altered.
- **Cause:** It pinned the node's old catalog with a snapshot above the change's fence.
- **Fix:** The answers that give a snapshot its timestamp also report their groups' newest fences. If one is above the pinned
  catalog, the first query fetches the catalog and starts again. It does not wait for an uncommitted change.
- **Cost:** One read of the system group for a transaction that begins between a fence and the arrival of its catalog.
- **Test:** `ReaderCatalogTest.readerBeginsAtANodeThatMissedASchemaChange`.

## While the catalog's group is unavailable

- **Found by:** `muro check`, seed 63, once it reported 40001 for every reader.
- **Cause:** The first query ignored its failure to fetch the catalog. A later one met the fence when the catalog was back, and asked for a retry.
- **Fix:** Each later query tries to read the catalog at the snapshot's timestamp, and the transaction continues with that. If it still can't, a
  fenced table gives 57P03.
- **Cost:** Until then, each query of such a transaction first waits for that refusal.
- **Test:** `ReaderCatalogTest.readerBeginsWhileTheCatalogThatItsNodeMissedIsUnavailable`.
