# A unique index was created over duplicates during a forced recovery

- **Found by:** a tester of the recovery fixes, in one run without a control.
- **Symptom:** `CREATE UNIQUE INDEX` got 40003 during `recover --force --accept-data-loss`, and its job finished without an error.
  The rebuild then failed, and the index stayed invalid. Lookups were right.
- **Cause:** The [invalidation](index-outlasts-forced-recovery.md) included shadow indexes, so the backfill checked nothing and the job finished.
- **Fix:** A [plan](../recovery-as-a-new-cluster.md) with a loss cancels every rewrite that has not switched. Restarting the backfill was rejected: its key spaces can hold entries of lost rows.
  An index that had switched is rebuilt, and the command names it if duplicates keep it invalid.
- **Test:** `AbandonedCatalogTest.uniqueIndexThatIsBeingBuiltIsNotCreatedOverDuplicates`.
