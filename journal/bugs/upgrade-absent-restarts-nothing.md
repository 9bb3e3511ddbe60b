# `cluster upgrade --absent` reported success and upgraded nothing (fixed)

- **Found by** the tester of the operator's tools, on a cluster with a site down.
- **Cause:** `--absent` and `--cluster` select the upgrade of data without a member record, which found nothing to do.
- **Fix:** that upgrade fails if no directory needs it and the cluster's protocol version is older than the build's. The message names the rolling upgrade.
- **Test:** `UnfinalizedUpgradeTest`.
