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

  That left a node that led the split, or crashed before the new group had its token. So a token also binds its issuer in the
  groups that later splits create. The next process recovers such a group from the holders of the parent's token, if each has had
  its replica since the split, under the same voters, and no other process has probed it. Two seconds after a split, the parent
  replaces its token, which releases the new group for a change of voters.
- **Rejected:** Copying the token into the new group. Issuer and holder apply the split at different times, so a revocation in
  between would leave the holder with a token that binds nobody.
- **Cost:** `RecoveryReply` gained two fields.
- **Test:** `RecoveryTokenTest.survivorRestartsWithAnOldDiskWhileTheLostVoterIsReplaced`, `SplitTokenTest`,
  `RaftSimulationTest.staysSafeUnderChangesAndRestartsDuringOutages` and `BlockedMajorityTest.leaderRestartsDuringASplit`.
