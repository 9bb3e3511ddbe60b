# Sequence blocks outlasted a forced recovery

- **Found by:** reading; reproduced in the simulator.
- **Symptom:** After `--accept-data-loss` took the system group back, two nodes issued the same values. After an abandoned `setval`,
  a node rejected every block that it reserved.
- **Cause:** A running node kept its block and its count of `setval` calls, which the recovered counter lacked.
- **Fix:** A node discards both when the [catalog's version](catalog-outlasts-forced-recovery.md) shows a forced recovery.
- **Cost:** A gap in each sequence. Values from before the recovery can still recur, since the counter is part of the lost data.
- **Test:** `AbandonedCatalogTest.abandonedSequenceBlockIsNotUsed`.

Forced recovery and this fix have since been deleted: [a recovery starts a new cluster](../recovery-as-a-new-cluster.md).
