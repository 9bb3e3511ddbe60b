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
- **Rejected:** Proving the disk current by a mark in the host's memory. If the node has meanwhile run on a replacement, the old
  host's mark and disk still agree.
- **Test:** `BlockedMajorityTest.voterRestartsSoonAfterAnotherWasLost`, an expected failure.
