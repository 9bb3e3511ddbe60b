# A move failed when a retained voter was lost during the copy

- **Found by:** the audit of the project's history. `SnapshotDelegationTest` had been changed to restart that voter first.
- **Symptom:** a move from A, B, C to A, B, D failed with "required voters are silent" 15 s after the crash of A or B.
- **Cause:** [former voters must be able to learn of a move](moved-group-revived.md), so all three new voters had to store the entry that allows the promotion.
  That entry comes after the copy, [so that a restart need not wait for its destination](restart-waits-for-witness.md).
- **Fix:** the two sources of a recovery now differ. The voter record still names a learner only from that entry on. The logs of all nodes name every learner, so a voter that has only the
  entry that added it is a witness too. The leader logs such voters in `Configuration.informedVoters`, since its successor could not ask a crashed one.
- **Cost:** one more entry per move, during the copy, from protocol version 9 on. If most voters restart during a copy while both its destination and the system group are down, the group waits for one of the two.
- **What remains:** a voter that was down before the move knows nothing. With the destination silent and the two others rolled back, all former voters would then revive the group.
  The system group may have no record, so naming its learners would make each such restart wait. With three voters, its own moves still need all three, as the expected failure
  `FormerVoterTest.moveOfTheSystemGroupOutlastsARetainedVoter` shows.
- **A move that replaced the leader** still failed, as the tester of operations showed. It added the new leader and removed the old one in two changes, and the second had no informed voters.
  It is now one change (`MoveStepTest`). A move with a second copy still needs the retained voter for that one, since it must learn the new node's name.
- **Tests:** `SnapshotDelegationTest.leaderResumesTheTransferOfACrashedFollower`, in its original order, and `FormerVoterTest.moveThatOutlastsARetainedVoterIsNotForgotten`.

| Rejected | Why |
|---|---|
| Rely on the voter record alone | With the system group down, the logs of all nodes but one site would no longer suffice for any group. |
| Store the record on half of all nodes | It would extend assumption A5 to every group and cluster. |

## The attempt for the system group

Counting its learners too (`countsCopyingLearners` always true) made the expected failure pass, and `systemGroupRestartsWithoutTheDestinationOfItsCopy` fail:
the system group waited for the lost destination, and with it all schema changes and moves. It was undone. No fix passes both tests:

| Run | History |
|---|---|
| 1 | A, B, C begin to copy to D. All restart, and D is lost. |
| 2 | B crashes during that copy, and the move to A, B, D ends. A and D commit. A and C are rolled back to the copy, B restarts, and D is cut off. |

A, B and C have the same disks in both. Serving in the first loses the commits of the second. So either the move fails, which can be repeated, or the restart waits.
