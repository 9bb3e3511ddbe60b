# A move between two spikes dropped the home copy

- **Found by:** the auditor of the history: the spike benchmark printed a score of 3.72, against a target of 1.5, and asserted
  nothing about it.
- **Symptom:** with five sites that take turns at six times the home rate, the region lost its copy at home and never followed two
  of the sites.
- **Cause:** its first move fell between two spikes, while no site had half of the window's requests. Only a move toward such a
  site counted as a spike, so the sites were not recorded as competing.
- **Fix:** every move of the leader away from a site whose clients remain counts. The pattern scores 1.56, which still misses the
  target; the other seven are unchanged. The rest needs tuning of the confirmation times, which was not tried.
- **Cost:** the pattern copies 438 MB instead of 146 MB.
- **Test:** `SpikeScoreTest`, which `bin/test` now runs. This pattern is an expected failure that tolerates only a score below
  1.6.
