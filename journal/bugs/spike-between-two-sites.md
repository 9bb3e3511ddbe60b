# A move between two spikes dropped the home copy

- **Found by:** the auditor of the history: the spike benchmark printed a score of 3.72, against a target of 1.5, and asserted
  nothing about it.
- **Symptom:** with five sites that take turns at six times the home rate, the region lost its copy at home and never followed two
  of the sites.
- **Cause:** its first move fell between two spikes, while no site had half of the window's requests. Only a move toward such a
  site counted as a spike, so the sites were not recorded as competing.
- **Fix:** every move of the leader away from a site whose clients remain counts. That gave 1.56. A shorter confirmation time changed nothing. The moves showed two other
  losses: the first copy went to a site whose spike had just ended, and each further one waited until its spike had lasted as long as the copy. Now the newest
  samples must agree with the target, and earlier spikes count as evidence of the duration: 1.51. With the copies bounded, a further site now needs 2 s instead of 6.
- **Cost:** the pattern copies 438 MB instead of 146 MB.
- **Test:** `SpikeScoreTest`.
