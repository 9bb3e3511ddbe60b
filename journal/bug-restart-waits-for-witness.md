# Restarted voters wait for a node without copies

- **Found by:** the tester of the core, and the tester of operations.
- **Symptom:** Of four nodes, D has no copy and is down. A and C restart on intact disks, and all groups wait for D.
- **Why no fix keeps P6:** The running nodes see the same as after this run: B is cut off, the group moves from A, B, C to A, B, D and
  commits on A and D, and then A and the former voter C are rolled back. That is one old disk among the fragment's three, so
  serving would break P6. Only D knows, and the move cannot wait for B, since it repairs B's loss.
  With five nodes, one of two witnesses suffices.
- **Test:** `BlockedMajorityTest.twoVotersRestartWhileTheNodesWithoutCopiesAreDown`, an expected failure.
