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
| Two applied entries of different terms at one index; an applied entry that the newest log or most voters lack (`LogComparison`) | A diverged clone that could win an election, also without an overlap | A clone that is behind in term and index. Raft overwrites it. |
| An equal command | One origin | Replicas whose logs no longer overlap |

A directory with none of these can't be told from a long outdated one of the same cluster. Refusing it would refuse a true cluster, and accepting it would keep the bug.
It needs snapshots of everything anyway, so it is left unstamped, and quarantined once its groups have enough other copies.
A node without replicas has only caches, which the upgrade deletes.

The first fix also took a split's random group identifier as proof of one history. A clone has it too, so one that had diverged beyond any overlap passed.
It also compared entries only within a term, though a clone elects its own leaders. `HistoryComparisonTest` has both cases.
The price: a true cluster is refused if one voter's disk is old and another voter lags, since that looks the same. It must first catch up on its own release.
