# A move delayed a large commit by up to 8 s

- **Found by:** [a review of the protocol](../protocol-review-deltas.md#left-as-it-is).
- **Symptom:** While a group's move waited for its snapshot, a commit of 513 writes to that group took 7.9 s of simulated time.
- **Cause:** `LoadPause` held all commits of over 512 writes, so that the change would not time out behind them.
- **Fix:** Commits that have waited 0.8 s pass any pause, at 5,000 writes a second for each node. Ending the pause after 0.8 s was rejected:
  [without it](../bulk-loading.md), a leader lost its leases during a load.
- **Cost:** A change shares the log with those writes. A bulk load is still slowed to that rate.
- **Test:** `LoadPauseTest`.
