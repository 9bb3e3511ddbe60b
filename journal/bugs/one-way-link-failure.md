# A link that failed in one direction refused statements

- **Found by:** the tester who checked recorded histories.
- **Symptom:** Reads got 57P03 and writes 40003 for 6 s, although a third node reached both ends.
- **Cause:** Only the node that received nothing looked for a relay. The other sent its answers into the failed direction until
  the connection closed.
- **Fix:** A probe says whether its source already uses that relay. The receiver then sends through it too, until such probes end.
  That was not enough on the real cluster: a call timed out while it asked the other voters after its third lost attempt. It now
  has 0.4 s to return to the leader.
- **Test:** `RefusalCauseTest.readOutlastsAOneWayLinkFailure`.
