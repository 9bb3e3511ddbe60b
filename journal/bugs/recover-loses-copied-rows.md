# A recovery emptied a table that a migration had swapped

- **Found by:** the tester of membership.
- **Symptom:** one transaction in the loss window copied a table, dropped it and renamed the copy. After `muro recover` the table had none of its 100 older rows, and the report
  named only later commits.
- **Cause:** the newest catalog survives, so a `DROP` can remain while the copying before it is lost. Only rewrites left a record of that kind.
- **Fix:** a table that a transaction fills while it drops or truncates one gets the record of a rewrite, and so XX001. Copying in an earlier transaction cannot be seen, so the catalog
  also keeps the last 16 drops and truncations of tables and columns with their times. Each one in a loss window is a finding. Failing every table with a loss after any such drop would
  have blocked far more than it protects.
- **Tests:** `tableThatReplacedItsSourceInOneTransactionIsLost` and `removalOfDataThatALostCommitHasCopiedIsReported` of `AbandonedCatalogTest`.
- **Cost:** a new catalog object from protocol 9 on, and one more round trip for such a change. A drop without a copy is a finding too, also up to 10 s before the window.
