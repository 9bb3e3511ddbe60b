# Routes outlast a forced recovery

- **Found by:** the third tester of the operator's tools.
- **Symptom:** `recover --force --accept-data-loss` abandoned a split. A node without replicas spread its routes, so the
  remaining rows got 57P03 for a group that existed nowhere, and no command ended that. After an abandoned merge, the source's
  only replica was also deleted.
- **Cause:** A directory keeps the highest generation that it has seen, and its word sufficed to delete a merged replica.
- **First fix:** Only the target's leaseholder now confirms a merge. A replica that missed a split keeps the keys of a group whose voters
  report no replica. The leaseholder of a forced group asks all nodes for their replicas, and then overtakes the listed generation:

  | Keys | Result |
  |---|---|
  | Of a merged group that still has a replica | That group is listed again without the keys that other groups own by now, and recovers like any other. |
  | Of a group without a replica | The forced group keeps them, or takes them over empty. A returning replica quarantines its node's data. |
  | That another leaseholder serves | The forced group deletes its older copy. If those are all its keys, it keeps them, serves nothing and leaves the layout. |

  Until then the group accepts no other change. A forced recovery also probes the voters that only the directory names, which can have a newer copy.
  A wiped voter copies the highest generation. A forced group that finds another leaseholder of its keys, and cannot release them yet, stops serving and logs an error.
- **Rejected:** Repeating the split or merge. An absent node may have the new group with other entries at the same positions, and
  the copies of an unfrozen source differ.
- **It left open:** Of 2,000 random losses of all three disks, 13 end with a remaining group unavailable; none ends with two leaders or deletes a last copy.
  Between its election and its first check of the other nodes, a forced group also serves released keys to a node with outdated routes.

  | The only copy is from before | It is kept but not served if | Why |
  |---|---|---|
  | A surviving split | The new group has no replica | Cutting the copy locally would give a state that no log has produced, and two nodes could cut different ones. The 13 do not count this form. |
  | A surviving split | The new group is on its other voters | They refuse the overlapping snapshot, until the new group is moved. |
  | A move | Most of its voters have left | Only its own voters can elect it, and only listed voters ask for a copy. That rule keeps a removed replica from reviving its group. |

- **Tried** for the second form: wiped voters copied the older group first, and it released the keys to a group without a leader. Only 5 of the
  2,000 seeds failed. But it deleted three older copies while the newer group had one and could not serve, which failed
  `LostDiskTest.groupDoesNotChangeUntilItHasReleasedTheKeysOfASurvivingSplit`. It also makes the newer group wait for the older one's forced recovery.
- **Impossible under one identity:** If every node that knows of a surviving split is cut off, the forced group serves its keys too. Both groups can then
  accept updates, and only those of the split are kept. The running nodes see the same as if the others were destroyed, which is what the command is for.
- **Cost:** A snapshot that skips a split is accepted at its second offer. A missing replica is requested one round trip later, or 1 s if a voter is down.
  A group that stops serving does so for all its keys.
- **Fix:** All of that is deleted: [a recovery starts a new cluster](../recovery-as-a-new-cluster.md). One plan cuts the copies and replaces every directory, and absent nodes never connect again.
- **Tests:** `LostDiskTest`, `RandomOutageTest` and `RecoveryPlanTest`.
