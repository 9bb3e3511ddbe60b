# A restart soon after another voter's loss blocks a group

- **Found by:** the tester who checked recorded histories.
- **Symptom:** C is lost, and B crashes and restarts 5 s later. A and B serve nothing until C returns.
- **Cause:** Tokens are issued only after 20 s of an outage.
- **Why no fix keeps P6:** Stop the run at B's crash, and ask whether B could then have committed with C alone.
  - If so, take the run in which A is cut off instead, C returns, B and C commit, C is lost again and B restarts with its old disk.
    A and B have the same disks and messages in both runs, so serving loses that commit.
  - If not, B and C are a running majority that [serves nothing](bug-returned-voter-is-ignored.md) once A is lost.

  So at each moment of an outage one of the two majorities must wait, and the 20 s only choose which.
- **Tried:** Tokens after 2 s. This bug's test passed, and `voterReturnsSoonAndAnotherIsCutOff`, a partition that moves, failed.
- **Tried** for a crash without a reboot, which the argument does not cover (commit 76b96359): B proved its disk current by a mark in
  its host's shared memory, and A confirmed that no other process of B had probed it since. That served the restart. But its tester ran B on a
  replacement with `--force` while A was cut off. The old host then returned, and served with A without the later commits. Lost data
  is worse than a wait, so the change was undone.
- **Test:** `BlockedMajorityTest.voterRestartsSoonAfterAnotherWasLost`, an expected failure.
