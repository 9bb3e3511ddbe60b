# Restarted voters wait for nodes without copies

- **Found by:** the tester of the core, and the tester of operations.
- **Symptom:** Of four nodes, D had no copy and was down. A and C restarted on intact disks, and all groups waited for D.
- **Cause:** The group could have moved from A, B, C to A, B, D while B was cut off. After a rollback of A and C, only D would know.
- **Fix:** [Such a move now needs B](bug-moved-group-revived.md), so the nodes of any one site may be down.
- **Cannot be fixed** if nodes D and E of two sites are down. Take this run: B is cut off, the group moves to A, D, E and commits,
  and then A and the former voter C are rolled back. That is one old disk among the fragment's three, which P6 allows. A, B and C
  have the same disks and messages as after a mere restart, so serving would lose the commit. The move cannot wait for B, since its
  first step is also the repair of B's loss.
- **The same** holds if D is down and a log names it as the destination of a move, since A and D may have completed that.
  B must have stored only the entry that adds D as a learner, so the three disks are the same whether or not the move has completed.
- **Tried:** Not waiting for learners. The restart then served, but `FormerVoterTest.votersWaitForTheDestinationOfACompletedMove` lost
  acknowledged updates. A further entry that B must store before the promotion would shorten the window from the whole copy to one round trip.
  Recovery would have to find it among unapplied entries, and logs of earlier releases lack it. That was not built.
- **Tests:** `FormerVoterTest.votersRestartWithoutTheOnlyOtherNodeUnlessTheirGroupIsProvisional` and, expected to fail,
  `FormerVoterTest.votersRestartWithoutTheDestinationOfAnUnfinishedMove` and
  `BlockedMajorityTest.twoVotersRestartWhileTheNodesWithoutCopiesAreDown`.
