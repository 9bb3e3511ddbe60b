# A majority ignores a returned voter for 135 s

- **Found by:** the tester who checked recorded histories.
- **Symptom:** C is cut off for 30 s, and A is lost before it returns. B and C serve nothing for 135 s.
- **State:** Open. A may only be cut off, and holds B's token. If B and C committed, and B then restarted on an old disk beside A,
  that token would lose the commit, against P6. Without tokens, no voter could restart during an outage; a shorter life would not
  outlast a reboot.
- **Test:** `BlockedMajorityTest.voterReturnsAfterAnotherWasLost`, an expected failure.
