# `decommission` stopped its node, and then lacked a quorum (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** With one of four members dead, the command stopped a second one and failed. Every further membership change was refused.
- **Cause:** 2daeb812 moved the probe of the quorum behind the node's retirement.
- **Fix:** The probe precedes it again.
- **Test:** `MemberReplacementTest.decommissionWithoutAQuorumLeavesItsNodeRunning`.
