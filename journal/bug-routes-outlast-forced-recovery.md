# Routes outlast a forced recovery

- **Found by:** the third tester of the operator's tools.
- **Symptom:** `recover --force --accept-data-loss` abandoned a split. A node without replicas spread its routes, so the
  remaining rows got 57P03 for a group that existed nowhere, and no command ended that. After an abandoned merge, the source's
  only replica was also deleted.
- **Cause:** A directory keeps the highest generation that it has seen, and its word sufficed to delete a merged replica.
- **Fix:** Only the target's leaseholder now confirms a merge. A replica that missed a split keeps the keys of a group whose voters
  report no replica. The leaseholder of a forced group asks all nodes for their replicas, and then overtakes the listed generation:

  | Keys | Result |
  |---|---|
  | Of a merged group that still has a replica | That group is listed again, and recovers like any other. |
  | Of a group without a replica | The forced group keeps them, or takes them over empty. A returning replica quarantines its node's data. |
  | That another leaseholder serves | The forced group deletes its older copy. |

  Until then the group accepts no other change. A forced recovery also probes the voters that only the directory names, which can have a newer copy.
- **Rejected:** Repeating the split or merge. An absent node may have the new group with other entries at the same positions, and
  the copies of an unfrozen source differ.
- **Still open:** The only copy of some keys can be in a replica from before a split that has survived. It is kept, but not served if
  the new group has no replica left, or if its replicas on the other voters refuse the overlapping snapshot. Cutting that copy locally
  would give a state that no log has produced, and two nodes could cut different ones. If the old replica's group is listed again after an abandoned
  merge, both groups are listed with those keys, and both keep leading them: neither can tell which is newer. Of 800 random losses of all
  three disks, 21 ended with unavailable keys or copies, and 2 with two leaders. None deleted a last copy.
- **Cannot be fixed:** If every node that knows of a surviving split is cut off, the forced group serves its keys too. Both groups can then
  accept updates, and only those of the split are kept. The running nodes see the same as if the others were destroyed, which is what the command is for.
- **Cost:** A snapshot that skips a split is accepted at its second offer.
- **Tests:** `LostDiskTest` and `RandomOutageTest`, with one expected failure each.
