# `cluster upgrade --absent` left all groups blocked (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** on three sites, the upgrade from 0.4.0 succeeded with two nodes, but every statement got 57P03 until the third returned or was removed.
- **Cause:** two restarted voters of three need the third one's answer. The command had given up that node's data, but told no replica.
- **Fix:** the command names the absent nodes to the processes that it stamps. Their recoveries count such a node as a lost disk, which is all that it could answer, until its first Raft message.
  The list is not stored: on an old disk, it would hide a node that has caught up since.
- **Cost:** if all nodes restart at once before the absent one is back or removed, they wait for it, as for any node that is down.
- **Test:** `ClusterIdentityTest.upgradedMajorityServesWithoutItsAbsentNode`.
