# A step of the wall clock expired a recovery token

- **Symptom:** C was down, B crashed, and A's wall clock was set 3 minutes ahead before B returned. The group waited for C.
- **Cause:** Only the holder judged the token's age. To A, the step equals a suspension of 3 minutes that its monotonic clock
  missed, which assumption A1 allows.
- **Fix:** A passes the token on even if it may have expired. B's next process accepts it if another clock shows that it has not: the uptime of B's machine,
  unless that has rebooted, or the clocks of the token's [witness](../recovery-tokens.md).
- **Tests:** `RecoveryTokenTest.tokenOutlastsAStepOfItsHoldersWallClockWithoutAReboot` and `witnessDatesTheTokenAfterAStepOfTheHoldersWallClock`, and
  `BlockedMajorityTest.voterRestartsAfterAStepOfTheLeadersWallClock`.
