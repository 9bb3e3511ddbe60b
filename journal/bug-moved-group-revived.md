# A moved group can be revived by its former replicas

**Found by** a review of recovery. It is reproduced in the simulator, not on real processes.

**Symptom.** A group moves from the nodes 1, 2 and 3 to three others, while node 3 and most witnesses are cut off. Nodes 1 and 2 are then restored from
copies taken before the move, and start on the cut-off side. The group has two leaders.

**Cause.** Only the gossiped layout tells former replicas of a move, and nobody on that side has it.

**Fix.** Voters that recover from each other also wait while the nodes that have not sent their layout could hold the whole group, that is, while
they span three sites. So one of the current voters always answers.

**Cost.** If most voters of a group restart at once while nodes in three other sites are down, the group waits for one of those sites, or for
`--force`. Each such process fetches the layout from every node once.

**Cannot be fixed:** the case in which every current voter that answers has missed the move, or is rolled back too. The running nodes then see
exactly what they see after a restart on intact disks while two sites are down. Refusing that would not suffice: a group can move from A, B, C to
A, B, D without B, so that only D knows once A and C are rolled back. Only waiting for every node rules a move out, and one lost machine would then
block each restart of a cluster. [The opposite bug](bug-restart-waits-for-witness.md) is the price of waiting as much as now.

| Considered, not built | Effect |
|---|---|
| Record each move in the system group first, and ask its leader | Covers the other groups, but not the system group's own moves. No group could restart or be repaired without the system group. |
| Commit a move only once most witnesses have stored it | Covers this trace, but not witnesses that are restored from the same backup. Outages would block the repairs that they need. |

**Tests.** In `FormerVoterTest`: `formerVotersDoNotReviveTheirGroupIfTheWitnessesMissedTheMove` and, expected to fail,
`formerVotersDoNotReviveTheirGroupIfACurrentVoterIsRolledBackToo`.
