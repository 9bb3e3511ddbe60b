# A repeated decommission counts its stopped node (open)

- **Found by:** the reviewer of the fix of [decommissions that left no majority](decommissions-leave-no-majority.md).
- **Symptom:** of four members, one is decommissioned. The command dies between that node's stop and its revocation, and a second node crashes. The repeated command fails with
  "no node that answers reaches most members", and `remove` of the crashed node with "most of the 4 members must answer". No loss was seen.
- **Cause:** only the first process knows that the removal is agreed (`MemberDeparture.departedNodes`). The repetition sees a draining node, so it calls `setDraining`, `waitUntilDrained` and
  `agreeOnRemoval` again, each with a majority of all four.
- **Remedy:** restart the crashed node, and repeat the command. In one run on real processes, it then ended after 2 minutes, most of it the wait for the stopped node's silence.
- **Fix to try:** read the stored `RemovalVote`s first. If the votes prove that the target's removal is agreed, and it is still draining, add it to `departedNodes`, and skip `setDraining` and the agreement.
  The two survivors' votes do not prove a quorum of three, so the first command must store the outcome on most of the members that stay before it stops the node, behind a protocol version.
  The drain must still be checked, since it may have been cancelled. This was not tried: there was no time for the review that a change of the membership rules needs.
- **Test:** `MemberReplacementTest.repeatedDecommissionRevokesItsStoppedNodeAfterACrash`, an `@ExpectedFailure`. It passes without the crash.
