# A restart soon after another voter's loss blocks a group

- **Found by:** the tester who checked recorded histories.
- **Symptom:** C is lost, and B crashes and restarts 5 s later. A and B serve nothing until C returns.
- **Cause:** B's disk may be an old one, and tokens are issued only after 20 s of an outage.
- **Fix** for a crash of the process: B keeps the end of its synced log in its host's shared memory, while all its replicas are intact
  and bound by no token. If the next process replays that far, its disk has all that B ever acknowledged. The node may have run on
  another host meanwhile, so A must also confirm that it has seen no other process of B since. Every recovery probes A, unless it is forced.
- **Cannot be fixed** after a reboot, which leaves only disks. Stop the run at B's crash, and ask whether B could then have committed with C alone.
  - If so, take the run in which A is cut off instead, C returns, B and C commit, C is lost again and B reboots with its old disk.
    A and B have the same disks and messages in both runs, so serving loses that commit.
  - If not, B and C are a running majority that [serves nothing](bug-returned-voter-is-ignored.md) once A is lost.

  So at each moment of an outage one of the two majorities must wait, and the 20 s only choose which.
- **Tried:** Tokens after 2 s. This bug's test passed, and `voterReturnsSoonAndAnotherIsCutOff`, a partition that moves, failed.
- **Cost:** One store to memory per sync, and two messages per pair of voters after a start or a change of members. A killed node leaves 16 bytes in `/dev/shm`.
- **Tests:** `SyncWatermarkTest` and, expected to fail, `BlockedMajorityTest.voterRestartsSoonAfterAnotherWasLost`.
