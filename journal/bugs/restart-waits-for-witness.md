# Restarted voters wait for nodes without copies

**Symptom.** After most voters of a group restarted, it waited for every node outside one site, and for the destination of a running move. With 1,025 nodes,
of which 0.2% are dead, 60% of all restarts of the cluster would block every group (computed). A new cluster waited too.

**Cause.** The group could have moved from A, B, C to A, D, E while B was cut off. After a rollback of A and C, which P6 allows, only D and E know.

**Fixes.**

| Case | Change |
|---|---|
| Nodes in several sites are down | Each move first stores its voters in the system group. One read replaces the answers of all nodes. |
| The same for the system group | Three quarters of the nodes store its record, and three quarters are read. That assumes that fewer than half of all nodes are rolled back at once. |
| The destination of a move is down | A further entry precedes the promotion. The wait shrinks from the whole copy to the time after that entry. |
| A first start | A replica that its own process has created for a new cluster asks nobody. |

| Rejected | Why |
|---|---|
| A missing record means that the group has never moved | Earlier releases wrote none. Leaders write theirs within a second, and a group without one asks all nodes. |
| The entry before the promotion sets a flag | Logs of earlier releases lack it, so their learners would count as harmless. The entry that adds a learner sets one instead. |
| Only the log's last configuration counts | A deposed leader's entry can follow the one that allowed the promotion. All unapplied ones count. |
| Deleting the record of a merged group | A delayed write would restore it, and former voters could revive that group. The target's record leaves a tombstone. |
| No witnesses if all voters have empty logs | Images from just before the first election look the same after a move. |
| Three quarters in any cluster | With under eight sites, or a large one, the loss of a site or two would block the system group's repair. |

**Cost.** A move takes two more commits, one of them in the system group, and waits while that is unavailable. A move to three voters failed if one of them was lost during the copy, which [is fixed](move-fails-without-retained-voter.md).

**Still open** if the system group is unavailable too. The voters then have the same disks and messages as after a move to the silent sites, so serving could lose
commits. Removing the silent nodes ends the wait.

**Tests.** `AbsentNodeTest`, `FormerVoterTest` and, expected to fail, `BlockedMajorityTest.twoVotersRestartWhileTheNodesWithoutCopiesAreDown` and
`RestartDuringOutageTest.allVotersRestartWhileTwoOtherSitesAreDown`.

## Counterexample

| Run | History |
|---|---|
| 1 | The group is on A, B, C. The sites of D and E are down, and so is the system group. A and C restart. |
| 2 | B is cut off while the group moves to A, D, E and commits. A and C are rolled back to before the move, and those sites are then cut off. |

A, B and C have the same disks and get the same messages in both. Run 2 keeps A2, since only A has an old disk among the current voters. Serving in run 1 thus means two leaders in run 2.

**The attempt** ignored all nodes that had not answered 3 s after the restart. Both expected failures then passed, and three cases of `FormerVoterTest`
(`formerVotersDoNotReviveTheirGroup` and two variants) had two leaseholders for one key. It was undone.
