# A step of the wall clock expires a recovery token

- **Found by:** the tester who checked recorded histories.
- **Symptom:** C is down, B crashes, and A's wall clock is set 3 minutes ahead before B returns. The group waits for C.
- **State:** Open, unless the step is undone before B returns. To A, this equals a suspension of 3 minutes that its monotonic
  clock missed. In that time the token expires, B and C can commit, and B can be rolled back. Ignoring the wall clock would lose
  those updates, and assumption A1 allows such a suspension.
- **Test:** `BlockedMajorityTest.voterRestartsAfterAStepOfTheLeadersWallClock`, an expected failure.
