# A commit evaluated a user's arithmetic on the node loop

- **Found by:** the tester of privileges.
- **Symptom:** A transaction scanned with 30 conditions `n * n > 1`, and 600 rows then got numbers of 60,000 digits. Its commit caused six elections, and a teller on another table waited 10 s.
- **Cause:** `FilterValidator` tests changed rows against the filter on the node loop. It bounded their number, but not their size. Deferred updates and deltas run the same programs there.
- **Fix:** `ArithmeticBudget` limits the digits of a program's longest operand, times its operators, to 2,048. Beyond that, a row counts as changed, and an update runs at the gateway.
  One step of a validation also decodes at most 16 MiB of changed rows.
- **Cost:** Such a scan's commit gets 40001 if a row with such a number has changed, even if the filter rejects it.
- **Test:** `FilteredScanTest.nodeLoopMultipliesNoLargeNumbers`.
