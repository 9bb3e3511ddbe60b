# An upgrade accepts another cluster's directory

- **Trigger:** `cluster upgrade` runs on data of 0.2.0 or 0.3.0 while one node has the directory of another such cluster.
- **Effect:** It is stamped like the others. Its groups have the same identifiers, so Raft treats two histories as one, which can lose updates or serve the other cluster's rows.
- **Cause:** Those releases store no cluster identifier. A directory that appears after the upgrade is recognized.
- **Test:** `ClusterIdentityTest.upgradeRefusesAnotherClustersDirectoryWithoutAnIdentity`.

**Not tried:** comparing the nodes' log entries at equal positions before they are stamped. That misses logs that no longer overlap.
