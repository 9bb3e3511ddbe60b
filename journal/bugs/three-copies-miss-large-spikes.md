# With three copies, spikes score above the target

- **Found by:** the audit of the project's history. `SpikeScoreTest` asserted its limit of 1.5 for all patterns only in the mode `follow-spikes`.
- **Symptom:** in the default mode, spikes at six times the home rate score 2.39 to 2.74 times the best schedule with hindsight. One of the five patterns at twice that rate scores 1.503.
- **Cause:** the best schedule has a copy at every site with spikes. The default keeps three, [so that spikes cause no over-replication](rotating-spikes-add-copies.md).
- **Fix:** each site gets a copy once its spikes have paid for it, up to six copies. See [the design](../shared-rows.md#spikes).
- **Test:** `SpikeScoreTest` runs all eight patterns for 30 minutes, and allows one copy of the hot rows per site.
