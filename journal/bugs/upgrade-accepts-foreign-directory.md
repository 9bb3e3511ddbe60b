# An upgrade accepts another cluster's directory

- **Trigger:** `cluster upgrade` runs on data of 0.2.0 or 0.3.0 while one node has the directory of another such cluster.
- **Effect:** It is stamped like the others. Its groups have the same identifiers, so Raft treats two histories as one, which can lose updates or serve the other cluster's rows.
- **Cause:** Those releases store no cluster identifier. A directory that appears after the upgrade is recognized.
- **Test:** `ClusterIdentityTest.upgradeRefusesAnotherClustersDirectoryWithoutAnIdentity`.

**Fixed** by comparing what the directories do store, before any is stamped (`HistoryComparison`).

| Evidence | Shows | Misses |
|---|---|---|
| Different commands at one group, index and term | Two histories, also a diverged clone. Even an idle group logs a timestamp in nanoseconds twice a second. | Logs that no longer overlap |
| One catalog's commit lies between another's commit and its closed timestamp | Two histories | A cluster that stopped before the other's last schema change; unflushed stores |
| An equal command, or an equal random identifier of a split | One origin | Replicas of a cluster without splits whose logs no longer overlap |

A directory with none of these can't be told from a long outdated one of the same cluster. Refusing it would refuse a true cluster, and accepting it would keep the bug.
It needs snapshots of everything anyway, so it is left unstamped, and quarantined once its groups have enough other copies.
A node without replicas has only caches, which the upgrade deletes.

**Remaining limit:** a clone that shares a split, and has diverged for so long that no log overlaps, passes if its catalog does not contradict the others.
