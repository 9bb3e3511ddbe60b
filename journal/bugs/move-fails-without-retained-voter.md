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
- **Tests:** `SnapshotDelegationTest.leaderResumesTheTransferOfACrashedFollower`, in its original order, and `FormerVoterTest.moveThatOutlastsARetainedVoterIsNotForgotten`.

| Rejected | Why |
|---|---|
| Rely on the voter record alone | With the system group down, the logs of all nodes but one site would no longer suffice for any group. |
| Store the record on half of all nodes | It would extend assumption A5 to every group and cluster. |
