# Rotating spikes copy a region to each of their sites

- **Found by:** the auditor of the history: a test's limit had followed a new policy.
- **Symptom:** spikes of a minute that rotate over three or four sites copy the busy fragments once per site, not once.
- **Cause:** competing sites each get a copy, so that only the leader moves afterwards.
- **Failed attempt:** with no copy for further competitors, the original test passes, but six of the eight patterns of
  `SpikeScoreTest` miss its target of 1.5 (1.77 to 3.48), and three are worse than never moving. No policy was found that meets
  both.
- **Bound:** a group now has at most six copies for competing sites, and further sites use the nearest one (`spikesAtManySitesAtMostDoubleTheCopies`).
  By the cost model an idle copy at 1,200 commits/s takes 0.15 cores, and a spike without it costs 14, so the objective itself asks for these copies.
- **Test:** `AllocationSearchTest.rotatingSpikesCopyTheRegionOnceAtMost`, an expected failure. The test beside it keeps the limit
  of one copy per site.
