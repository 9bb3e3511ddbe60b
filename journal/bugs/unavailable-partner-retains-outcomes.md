# One unavailable partner kept all of a group's commit outcomes on disk

- **Found by:** reading [the design of outcome expiry](../outcome-expiry.md#options).
- **Symptom:** A group shared one commit with a partner that then lost its majority, and 20 with a healthy one. After 300 s of simulated
  time it still stored all 21 outcomes.
- **Cause:** `OutcomeExpiry` had one horizon for all partners, which advanced only once all had answered.
- **Fix:** `DeleteOutcomes` removes the outcomes that are newer than every commit with a silent partner, and than every undecided prepare
  of the group and its other partners.
- **Cost:** A new kind of log entry. A partner's record changes once a second in place of once in 10 s.
- **Test:** `OutcomeExpiryTest`.
