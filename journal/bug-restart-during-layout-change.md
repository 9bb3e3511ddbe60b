# A restart during a rebuild or a split blocked groups

- **Found by:** the tester of the core, and the tester of storage.
- **Symptom:** While one site was down, another node restarted. Groups that were replacing the lost voter, or were being split
  off, waited for that site.
- **Cause:** A joint configuration voided the recovery token. A new group has no token, and had to recover if its split was in any
  log at the restart, even uncommitted.
- **Fix:** A token outlasts the joint phase if its issuer and holder are a majority of both sets of three voters. Every recovery
  of the issuer then still probes the holder, and the issuer ignores the incoming voter, so all its commits are on the holder. For
  a split, a holder that has led the newest term reports its commit index; the previous process can't have applied anything above
  it.
- **Cost:** `RecoveryReply` gained a field.
- **State:** Open if the restarted node led the split, or crashes before the new group has its token. It may have applied the
  split and committed in the new group with the missing voter, so trusting its disk would break P6.
- **Test:** `RecoveryTokenTest.survivorRestartsWithAnOldDiskWhileTheLostVoterIsReplaced`,
  `RaftSimulationTest.staysSafeUnderChangesAndRestartsDuringOutages` and `BlockedMajorityTest`, whose `leaderRestartsDuringASplit`
  is an expected failure.
