# A move delays a large commit by up to 8 s

- **Found by:** [a review of the protocol](protocol-review-deltas.md#left-as-it-is).
- **Symptom:** While a group's move waited for its snapshot, a commit of 513 writes to that group took 7.9 s of simulated time.
- **Cause:** `LoadPause` holds commits of over 512 writes, so that the change does not time out behind them.
- **State:** Open; no fix attempted for this case, a commit to one group that has read nothing.
- **Test:** `LoadPauseTest`, an expected failure. It does not cover splits, or reads that wait for a held commit.
