# A moved group could be revived by its former replicas

**Found by** a review of recovery. It was reproduced in the simulator, not on real processes.

**Symptom.** A group moves from the nodes 1, 2 and 3 to three others, while node 3 and most other nodes are cut off. Nodes 1 and 2 are then restored from
copies taken before the move, and start on the cut-off side. The group has two leaders.

**Cause.** Only the gossiped layout told former replicas of a move, and nobody on that side had it.

**Fix.** Two rules ensure that some node reports the move:

1. Voters change only after enough of the new set have stored the entry that names them all: without any one site, they are still half of the set.
2. Voters that recover from each other ask all nodes for their layouts and for the members in their logs. At most one site may stay silent. Each
   node that is named must then answer a recovery probe.

Fewer than half of the current voters are rolled back, so one that has the entry answers. It may have missed its own promotion, but a majority of the
nodes that it names has that. With fewer than three sites, each node counts as a site.

The group of a [new key space](absent-voter-never-counts.md) must move while a voter is down. Its split marks it as *provisional*, which
exempts its first move from rule 1 and allows no silent node in rule 2. The mark ends after 60 s without a move.

| Rejected | Why |
|---|---|
| Ask half of five witnesses, and allow two silent sites | The one current voter that answers can be rolled back too. |
| Only record each move in the system group first | It misses that group's own moves, and no group could restart without it. It is now [a second source](restart-waits-for-witness.md). |

**Cost.** If most voters of a group restart at once while the system group and nodes in two other sites are down, the group [waits](restart-waits-for-witness.md).
A group cannot move to three voters of which one is down. Replacing that voter works, and so does adding a fourth.

**Tests.** `FormerVoterTest`.
