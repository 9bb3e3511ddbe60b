# A moved group can be revived by its former replicas (open)

**Found by** a review of recovery. It is reproduced in the simulator, not on real processes.

**Symptom.** A group moves from the nodes 1, 2 and 3 to three others, while node 3 and most witnesses are cut off. Nodes 1 and 2 are then restored from
copies taken before the move, and start on the cut-off side. The group has two leaders.

**Cause.** Only the gossiped layout tells former replicas of a move, and nobody on that side has it.

**Why it stays open.** No fix covers every group. The former voters see exactly what they would see after restarting together while the other nodes are
down, and they must serve then if those are one site. Only waiting for every node rules the move out, so that one lost site would block each restart.

| Considered, not built | Effect |
|---|---|
| Record each move in the system group first, and ask its leader | Covers the other groups, but not the system group's own moves. No group could restart or be repaired without the system group. |
| Commit a move only once most witnesses have stored it | Covers this trace, but not witnesses that are restored from the same backup. Outages would block the repairs that they need. |

**Test.** `FormerVoterTest.formerVotersDoNotReviveTheirGroupIfTheWitnessesMissedTheMove`, expected to fail.
