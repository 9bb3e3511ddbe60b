# A restart soon after another voter's loss blocked a group

- **Symptom:** C was lost, and B crashed and restarted 5 s later. A and B served nothing until C returned.
- **Cause:** Tokens were issued only after 20 s of an outage. Among three nodes, one of the two majorities must wait at each moment: with a token,
  B [ignores a returning C](returned-voter-is-ignored.md) after A's loss; without one, A cannot rule out that B and C have committed.
- **Fix:** A [witness in a third site](../recovery-tokens.md) makes a token cheap to revoke, so it is issued as soon as the outage is detected.
  The 20 s remain where no node of a third site runs, and so do the 2 s of the detection.
- **Tried:** Tokens after 2 s without a witness. This bug's test passed, and `voterReturnsSoonAndAnotherIsCutOff`, a partition that moves, failed.
- **Tried** for a crash without a reboot (commit 76b96359): B proved its disk current by a mark in its host's shared memory. B then ran on a
  replacement with `--force`, and the old host returned and served with A without the later commits. The change was undone.
- **Test:** `BlockedMajorityTest.voterRestartsSoonAfterAnotherWasLost`.
