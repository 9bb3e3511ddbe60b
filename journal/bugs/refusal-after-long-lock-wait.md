# 57P03 can arrive more than 5 s after a waiting statement began

- **Found by:** `muro check`, seeds 61 and 63.
- **Symptom:** A statement waits 4 s for an ordinary lock, its site is then cut off, and it is refused about 2 s later.
- **State:** Open, and no fix is possible if the 5 s count from the statement's start. A lock wait has no limit and must not get
  57P03, and a fault can begin at any time during it, also after 5 s. The refusal arrives within 5 s of the fault.
- **A narrower case can be fixed.** If the waiter's own node is the leader, it keeps reporting an ordinary wait until its lease ends. Only the detection of the cut, after 2 s,
  then refuses the statement. So a cut in the statement's third second can miss the 5 s: seed 61001 had one at 2.8 s, and the refusal at 5.01 s. The stall should count from the start of the lapsed lease,
  but the gateway cannot yet tell that from a planned transfer.
  By calculation, a leader that reports a stuck wait once its lease goes unrenewed does not suffice: that is 0.5 s after the cut, and a refusal needs 1.6 s more.
- **Tests:** `RefusalCauseTest.lockWaiterIsRefusedWithinFiveSecondsOfItsStart` and `lockWaiterAtItsCutOffLeaderIsRefusedWithTimeToDeliverTheError`, expected failures.
