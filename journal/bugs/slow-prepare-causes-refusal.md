# A wait for slow prepares got 57P03 while any voter was down

- **Found by:** `muro check`, seed 63.
- **Symptom:** With one node of five down, an index change was refused after 7 s, for a group that had a majority.
- **Cause:** One unreachable voter of any group made 3.4 s of waiting for prepares count as an outage. A schema change can wait that long on a busy
  cluster. For that run the cause is inferred from the stacks of other slow index changes; the simulator reproduces it.
- **Fix:** Such a wait is refused only if a group lacks a reachable majority or a leader.
- **Cost:** A wait that depends on an outage which the gateway can't see is refused after 15 s instead of 3.4 s.
- **Test:** `RefusalDeadlineTest.prepareThatWaitsForPlannedLeaderChangesCausesNoRefusal`.
