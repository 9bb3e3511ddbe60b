# A step of the wall clock expires a recovery token

- **Found by:** the tester who checked recorded histories.
- **Symptom:** C is down, B crashes, and A's wall clock is set 3 minutes ahead before B returns. The group waits for C.
- **Cause:** Only the holder judged the token's age. To A, the step equals a suspension of 3 minutes that its monotonic clock
  missed, which assumption A1 allows.
- **Fix:** Each renewal carries the uptime of B's machine until which it binds B. A passes the token on even if it may have
  expired, and B's next process accepts it if the machine has not rebooted and has a lower uptime.
- **Cannot be fixed** if B's machine has rebooted. Take this run: A is suspended for 3 minutes, the token expires, B and C commit,
  and B reboots with an old disk and a wall clock that is 3 minutes behind. A and B see the same clocks, disks and messages as after
  the step, and P6 allows each of those faults. Serving would lose the commit.
- **Cost:** One more field in an offer and in a recovery reply.
- **Tests:** `RecoveryTokenTest.tokenOutlastsAStepOfItsHoldersWallClockWithoutAReboot` and, expected to fail,
  `BlockedMajorityTest.voterRestartsAfterAStepOfTheLeadersWallClock`.
