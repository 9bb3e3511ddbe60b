# A link that failed in one direction refused statements

- **Found by:** the tester who checked recorded histories.
- **Symptom:** Reads got 57P03 and writes 40003 for 6 s, although a third node reached both ends.
- **Cause:** Only the node that received nothing looked for a relay. The other sent its answers into the failed direction until
  the connection closed.
- **Fix:** A probe says whether its source already uses that relay. The receiver then sends through it too, until such probes end.
- **Test:** `RefusalCauseTest.readOutlastsAOneWayLinkFailure`.
