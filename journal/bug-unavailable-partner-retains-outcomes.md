# One unavailable partner keeps all of a group's commit outcomes on disk

- **Found by:** reading [the design of outcome expiry](outcome-expiry.md#options).
- **Symptom:** A group shared one commit with a partner that then lost its majority, and 20 with a healthy one. After 300 s of simulated
  time it still stored all 21 outcomes.
- **Cause:** `OutcomeExpiry` has one horizon for all partners, which advances only once all have answered.
- **State:** Open; no fix attempted.
- **Test:** `OutcomeExpiryTest.outcomesExpireWhileAnUninvolvedPartnerIsUnavailable`, an expected failure.
