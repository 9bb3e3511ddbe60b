# A repeated decommission counted its stopped node (fixed)

- **Found by:** the reviewer of the fix of [decommissions that left no majority](decommissions-leave-no-majority.md).
- **Symptom:** of four members, one is decommissioned. The command dies between that node's stop and its revocation, and a second node crashes. The repeated command failed with
  "no node that answers reaches most members", and `remove` of the crashed node with "most of the 4 members must answer". No loss was seen.
- **Cause:** only the first process knew that the removal was agreed. The repetition saw a draining node, so it started the drain and the agreement again, each with a majority of all four.
- **Fix:** before it stops a node, the command stores the outcome on most members (`DepartureProtocol.Retirements`). A draining node that is in any member's copy and does not answer needs no
  new agreement. It also counts in no other decommission's steps after that one's agreement. The drain is still confirmed. A node that answers takes the whole path again, since the outcome can be that of a cancelled drain.
- **Rejected:** an agreement among the members that stay, since the quorums of two such commands need not intersect. Reading the stored votes, which prove nothing once two of five members have stopped.
- **Cost:** one more flush of each member's store, and three more requests, each of which waits 5 s for a hung node. Nodes of protocol 8 store nothing, so a repetition needs one upgraded member that ran during the first command.
- **Test:** `MemberReplacementTest.repeatedDecommissionRevokesItsStoppedNodeAfterACrash`, with one and with two stopped nodes.
