# 57P03 took 10 s behind a lock queue

- **Found by:** the tester who checked recorded histories.
- **Symptom:** 400 transactions locked one available row and then needed an unavailable one. Most were refused after more than 5
  s.
- **Cause:** Each holder made its own attempts at the unavailable group, for up to 0.1 s, before it passed the lock on.
- **Fix:** A statement that is 0.6 s old makes no attempt at a group that was just refused and still has no reachable majority.
  Any answer of its leader ends that.
- **Test:** `RefusalCauseTest.longLockQueueIsRefusedInTime`.
