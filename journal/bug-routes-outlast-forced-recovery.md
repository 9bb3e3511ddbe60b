# Routes outlast a forced recovery

- **Found by:** the third tester of the operator's tools.
- **Symptom:** `recover --force --accept-data-loss` abandoned a split. A node without replicas spread its routes, so the
  remaining rows got 57P03 for a group that existed nowhere, and no command ended that.
- **Cause:** A directory keeps the highest generation that it has seen.
- **Fix:** The leaseholder of a forced group lists the abandoned groups as merged into its own, and raises its generation until
  the directories follow. A returning replica of such a group quarantines its node's data.
- **Rejected:** Repeating the split. The absent node may have a replica of the new group, with other entries at the same positions.
- **Still open:** an abandoned merge or change of voters. The leaseholder then cannot tell whether the listed group has newer data
  elsewhere. After a merge, the source's remaining replica is also deleted, as every replica of a merged group is.
- **Tests:** In `LostDiskTest`: `routesOfAnAbandonedSplitAreReplaced` and, expected to fail, `sourceOfAnAbandonedMergeIsServed`.
