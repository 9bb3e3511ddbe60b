# A stale reader got 57P03 without any fault

- **Found by:** `muro check`, seed 61, once it required a fault for 57P03; and `BankSimulationTest`, once it checked stale reads for conflicts.
- **Symptom:** The second query of a transaction failed with "cannot prove the age of the stale snapshot".
- **Cause:** The timestamp came from the site's copies that had a proof. A copy without one was left out, and other sites' groups were not
  asked. A group that has just been merged or moved has no proof for a past timestamp, and after the first result no replay is possible.
- **Fix:** A stale snapshot collects all proofs when it opens. If a group with a reachable majority answers without one, it is fresh instead.
- **Cost:** One wide-area round at the start of a stale transaction, or of a statement that reads groups both inside and outside the site.
  A copy that takes over 250 ms to answer is still asked only later.
- **Test:** `NewCopyStaleReadTest`.
