# A filtered scan's validation missed versions of concurrent deltas

- **Found by:** reading the code, and confirmed in the simulator.
- **Symptom:** A scan for a balance of 1,005 stayed valid while two deltas took the row from 1,000 through 1,005 to 1,008. A transaction could so confirm reads at a timestamp at which its scan had missed a row.
- **Cause:** `FilterValidator` tested the results of unapplied entries, which follow the order of the log. The versions follow the timestamps, and a queued delta has no entry of its own left.
- **Fix:** If a row in the range has several deltas without versions, the validation locks the range, waits until the log is applied, and is repeated on the stored versions.
  Counting such a row as changed was rejected: each scan of a table with a hot row would get 40001.
- **Cost:** One commit round for that validation, during which the range's writers wait.
- **Test:** `FilteredDeltaTest`.
