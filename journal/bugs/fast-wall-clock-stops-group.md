# A leader with a fast wall clock blocked its group

- **Found by:** the tester who checked recorded histories.
- **Symptom:** With the leader's wall clock 50 times too fast, every statement got 57P03.
- **Cause:** The wall clock ended each lease before it was acknowledged, while the monotonic clock kept the leadership.
- **Fix:** A leader that has lacked its lease for 0.8 s, only by its wall clock, makes an ordinary transfer to its successor. The
  lease rules are unchanged.
- **Test:** `BlockedMajorityTest.leadersWallClockRunsFiftyTimesTooFast`.
