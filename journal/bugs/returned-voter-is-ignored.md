# A majority ignored a returned voter for 135 s

- **Symptom:** C was cut off for 30 s, and A was lost before it returned. B and C served nothing for 135 s.
- **Cause:** A held B's recovery token, which bound B until it expired. B cannot tell a lost A from one that is cut off, and that would pass
  the token to a B with an old disk.
- **Fix:** B revokes the token at its [witness](../recovery-tokens.md). The wait remains if the witness is lost too, or if no node of a third site ran.
- **Test:** `BlockedMajorityTest.voterReturnsAfterAnotherWasLost`.
