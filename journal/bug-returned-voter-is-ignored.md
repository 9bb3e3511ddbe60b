# A majority ignores a returned voter for 135 s

- **Found by:** the tester who checked recorded histories.
- **Symptom:** C is cut off for 30 s, and A is lost before it returns. B and C serve nothing for 135 s.
- **Cause:** A holds B's recovery token, which binds B until it expires.
- **Why no fix keeps P6:** B cannot tell a lost A from one that is cut off. If B and C committed, and B then restarted on an old disk
  beside A, that token would lose the commit. A must accept the token for 120 s, since the same messages reach it when B merely
  reboots, which must serve. Clocks that differ by 5% each way make that 135 s at B. Without tokens,
  [no voter could restart during an outage](bug-restart-soon-after-outage.md).
- **Scope:** The argument needs only that A, B and C are the whole cluster. In a larger one, a majority of all nodes could record a revocation,
  but each redemption would then need such a majority too, which a restart during an outage is not promised.
- **Test:** `BlockedMajorityTest.voterReturnsAfterAnotherWasLost`, an expected failure.
