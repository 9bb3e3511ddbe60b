# Removals were unordered while no survivor was upgraded (fixed)

- **Found by:** the tester of the operator's tools, by reading.
- **Symptom:** two concurrent removals could revoke two of a group's three voters, if all running nodes had protocol version 8. The window is short: in the one run, the first revocation spread in time.
- **Cause:** such nodes cannot vote, so the agreement's quorum was 0. A refusal is no option: an upgrade needs the dead member removed first.
- **Fix:** each command then checks its removal as if all silent members were being removed. That refuses only while a group of the target has no running majority.
- **Test:** `RemovalAgreementTest.removalWithoutVotersIsCheckedAsIfAllSilentNodesWereRemoved`.
