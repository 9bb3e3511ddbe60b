# Indexes disagreed with their tables after a forced recovery

- **Found by:** a tester of recovery, for an index that was built after the remaining copy.
- **Symptom:** After `recover --force --accept-data-loss`, lookups missed rows that a scan showed. No schema change is needed:
  it suffices that an index and its table lie in different groups, of which one goes back.
- **Cause:** The recovery abandons updates in one group only, and nothing above the replicas noticed it.
- **Fix:** Such a recovery shows in the group's term. A node that sees a `DataLoss` which its catalog lacks runs no statement on tables
  until it has committed a catalog without valid secondary indexes. `IndexRebuilder` then rebuilds them, as after an upgrade.
  Foreign keys and parent lookups scan the table while their index is invalid.
  All tables are affected, since the group's spans, or the catalog, may have gone back too.
- **Cost:** After an accepted loss, statements get 57P03 until the system group commits, and open transactions get 40001. Until the rebuild ends,
  lookups scan and writes of unique keys wait. The catalog has a new field, so the peer protocol changed.
- **Limit:** A node learns the term by gossip. A statement that reaches the recovered leader sooner can still read an index; no run showed that.
- **Test:** `AbandonedCatalogTest`. On four processes, with a table's group going back and its global indexes intact, lookups were right before and after the rebuild.

Forced recovery and this fix have since been deleted: [a recovery starts a new cluster](../recovery-as-a-new-cluster.md).
