# After a forced recovery, the returning node dropped the only copy or contradicted the group

**Found by** reading, and reproduced by the tester of the operator's tools.

**Symptom.** `recover --force` on a wiped node continued a group with 100 of 200 rows. The missing node, which had all of them, then lost
them to a snapshot, or answered 200 rows.

**Cause.** The command did not distinguish a disk that is known to be lost, and nothing recorded that a history had been abandoned.

**Fix.** Where lost disks may have held updates, `--force` is refused without `--accept-data-loss`. No fix can serve those updates while
their only holder is down: no running node has them. A forced recovery now raises the term by a large step, so the returning node wins no election. The first leader
records where its log ended, and the group's messages carry that position and those of earlier forced recoveries. A replica with entries beyond it quarantines its node's data.
So does one that is about to be removed as surplus. A merge records the source's position in the target's descriptor, where a replica of the source
checks it before it is removed or replaced.

Recording the position at the forced node was rejected: if no leader follows, the nodes that return with everything would quarantine it.

The [routes](routes-outlast-forced-recovery.md) and the [catalog](catalog-outlasts-forced-recovery.md) of the abandoned history have entries of their own.

**Cost.** One byte per Raft message. Scripts that force a wiped node need the further option.

**Tests.** `LostDiskTest.copyWithAbandonedUpdatesIsNeitherUsedNorDeleted`, `LostDiskTest.copyWithAbandonedUpdatesIsKeptAfterAMerge`, `LostDataCommandTest`.

Forced recovery and this fix have since been deleted: [a recovery starts a new cluster](../recovery-as-a-new-cluster.md).
