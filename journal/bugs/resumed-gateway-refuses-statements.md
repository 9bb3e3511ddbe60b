# A resumed node refused its running statements

- **Found by:** reading the history of `muro check`, seed 63.
- **Symptom:** After a pause of 6 s, 13 statements got 57P03 at once, although every majority was reachable.
- **Cause:** The pause counted as time in which their groups had not answered.
- **Fix:** After a gap of 1.5 s between its ticks, a node lets the statements that span the gap retry for 1.6 s.
- **Cost:** A justified refusal can come that much later after a pause.
- **Test:** `RefusalCauseTest.pauseOfTheGatewayDoesNotUseUpTheTimeoutOfItsCalls`.
