# An `UPDATE` that grows its rows beyond the limit locks them first

- **Found by:** the tester of the core, as a lead.
- **Symptom:** An `UPDATE` that grew rows to 5 GB had no 54000 after 50 s, and another write waited for it.
- **Cause:** The limit holds, but only once 4 GiB are written. The measurement before any lock ran only if the stored rows were large, and the estimate ignored the assigned values.
- **Fix:** The estimate adds the size of each assigned value that is the same for all rows, such as a literal or a parameter. A value that is computed from the row still fails only at the limit.
- **Cost:** Such values are evaluated once more, except in short plans.
- **Test:** `OversizedStatementTest.updateThatGrowsRowsBeyondTheLimitFails`, with a limit of 100 kB.
