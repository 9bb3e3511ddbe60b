# Restarted voters wait for a node without copies

- **Found by:** the tester of the core, and the tester of operations.
- **Symptom:** Of four nodes, D has no copy and is down. A and C restart on intact disks, and all groups wait for D.
- **Cause:** The running nodes see the same as after this run: B is cut off, the group moves from A, B, C to A, B, D and
  commits on A and D, and then A and the former voter C are rolled back. That is one old disk among the fragment's three, so
  serving would break P6. Only D knows.
- **Why no fix keeps P6** with five or more nodes: while B is cut off, the group can move to nodes that include neither B nor C. That
  move cannot wait for B, since it also repairs B's loss, so only outsiders know of it.
- **Tried** for four nodes: a move waits until all retained voters have stored its learner, and a restart asks D only if a log names
  it. That served the restart and survived the run above. But `TRUNCATE` and `CREATE INDEX` of a
  [constrained table](bug-constrained-table-change-during-outage.md) need exactly that move while B is down, and
  `AllowedSiteOutageTest` failed. One lost site is the commoner fault, so the change was dropped.
- **Test:** `BlockedMajorityTest.twoVotersRestartWhileTheNodesWithoutCopiesAreDown`, an expected failure.
