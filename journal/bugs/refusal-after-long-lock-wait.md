# 57P03 can arrive more than 5 s after a waiting statement began

- **Found by:** `muro check`, seeds 61 and 63.
- **Symptom:** A statement waits 4 s for an ordinary lock, its site is then cut off, and it is refused about 2 s later.
- **State:** Open, and no fix is possible if the 5 s count from the statement's start. A lock wait has no limit and must not get
  57P03, and a fault can begin at any time during it, also after 5 s. The refusal arrives within 5 s of the fault.
- **A narrower case is fixed.** If the waiter's own node is the leader, it reports an ordinary wait until its lease ends, and only the detection of the cut, after 2 s, refused
  the statement. Seed 61001 had a cut at 2.8 s, and the refusal at 5.01 s. The leader now leaves its gateway the lease of each such answer (`LocalLeases`). If that has run out when the wait fails, the stall counts from
  its start; a planned transfer ends a lease early. Reporting a stuck wait once the lease goes unrenewed would have come 0.5 s too late.
- **Tests:** `RefusalCauseTest.lockWaiterAtItsCutOffLeaderIsRefusedWithTimeToDeliverTheError`. `lockWaiterIsRefusedWithinFiveSecondsOfItsStart` is an expected failure.
