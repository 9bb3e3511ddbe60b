# A large site keeps rebalancing under steady load

- **Found by:** the audit of the project's history. `LargeSiteTest` had required no move after 90 s, and then accepted any number of small ones.
- **Symptom:** on 3 × 24 nodes in virtual time, the 900 s after that had eight moves. One group was split, merged, split and merged again.
- **Cause:** the load profile's noise takes a node over its limit of 1.2 shares, and the balancer halves a group of over 0.4 shares. If the excess ends before a half has moved,
  the halves merge, since the limit for that was 0.8 shares.
- **Fix:** on a node above its site's mean, only groups of under 0.2 shares together merge.
- **Second fix:** single splits still came 130 to 150 s after the first request, because noise takes one of 24 nodes over 1.2 shares sooner or later. That limit now holds
  only while the site is being balanced, and for an overloaded node. A settled site has 1.5.
- **Tests:** `LargeSiteTest.steadyLoadSplitsNoMergedGroup`, and `steadyLoadCausesNoMove`, which allows no move in 900 s.
