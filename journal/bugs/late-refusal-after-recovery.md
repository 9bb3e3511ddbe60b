# A statement that had outlasted an outage was refused late, with a reachable majority

- **Found by:** `muro check`, seeds 61 and 62, once it excused failures by node instead of by site.
- **Symptom:** 57P03 after 5.5 to 6.5 s, seconds after the named group had a leader again. In one case the group had just been split off.
- **Cause:** A statement's stalls share one timeout, so after an outage its next call had 0.6 s, or 1.2 s. That also applied after the 5 s, when it
  could no longer make a refusal timely. The nodes do not log their reason for a refusal, so this is inferred from the times; the simulator
  reproduces it.
- **Fix:** After 5 s, each call to a group with a reachable majority gets the full 3.4 s.
- **Cost:** If such a group stays without a leader, a refusal that is late anyway comes up to 2.8 s later.
- **Test:** `RefusalCauseTest.statementThatOutlastedAFailoverOutlastsAnotherAfterFiveSeconds`.
