# 57P03 can arrive more than 5 s after a waiting statement began

- **Found by:** `muro check`, seeds 61 and 63.
- **Symptom:** A statement waits 4 s for an ordinary lock, its site is then cut off, and it is refused about 2 s later.
- **State:** Open, and no fix is possible if the 5 s count from the statement's start. A lock wait has no limit and must not get
  57P03, and a fault can begin at any time during it, also after 5 s. The refusal arrives within 5 s of the fault.
- **Test:** `RefusalCauseTest.lockWaiterIsRefusedWithinFiveSecondsOfItsStart`, an expected failure.
