# Rotating spikes copy a region to each of their sites

- **Found by:** the auditor of the history: a test's limit had followed a new policy.
- **Symptom:** spikes of a minute that rotate over three or four sites copy the busy fragments once per site, not once.
- **Cause:** competing sites each get a copy, so that only the leader moves afterwards.
- **Failed attempt:** with no copy for further competitors, the original test passes, but six of the eight patterns of
  `SpikeScoreTest` miss its target of 1.5 (1.77 to 3.48), and three are worse than never moving. No policy was found that meets
  both.
- **Fix:** a spike never adds a copy. The first one relocates a follower, and later ones move only the leader. The earlier policy is the mode
  `follow-spikes`; [the journal](../steady-layouts.md#three-copies-under-spikes) has the trade-off.
- **Test:** `AllocationSearchTest.rotatingSpikesCopyTheRegionOnceAtMost`. The tests of the earlier policy keep their limits, and select its mode.
