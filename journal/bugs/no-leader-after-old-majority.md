# Groups had no leader for 8 s after an old majority

- **Found by:** `muro check`, once.
- **Symptom:** After the fault `old-majority`, five statements got 57P03 after 5.9 to 8.1 s.
- **State:** Not reproduced. The simulator ran that fault with three lengths of the outage, and a statement that began at the last
  voter's start was served each time. [Three possible causes](../failover-and-deadlines.md#one-retry-policy) were fixed earlier.
- **Test:** `RefusalCauseTest.statementThatBeginsWhenAllVotersRunAgainIsServed`, which passes.
