# Two decommissions and one crash left no majority of members (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** of five members, two were decommissioned at once, and a third crashed. Both commands failed after they had stopped their nodes. With two of five running, no removal could finish and no node could join.
- **Cause:** a command stopped its node after a mere probe, which counted the other command's node. The stopped node then stayed in every majority until it was removed.
- **Fix:** the agreement precedes the stop, and its check leaves out the draining nodes of earlier agreements. After it, the decommission counts neither its node nor any revoked one: a revocation follows an agreement,
  so those majorities intersect as they do after a removal. A drained node holds no tokens. `remove` still counts revoked members, since a cut-off node's tokens expire by its own count.
- **Cost:** a drain that is cancelled between the agreement and the stop leaves its node in the agreed set, so later removals count it as lost.
- **Test:** `MemberReplacementTest.decommissionEndsAfterACrashThatFollowsItsNodesStop`.
