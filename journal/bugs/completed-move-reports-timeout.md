# A completed move reported a timeout

- **Found by:** the tester of connectors, whose script failed again on a loaded machine.
- **Symptom:** `CALL muro.place_rows` got 57014 although its move was done.
- **Cause:** the call learned that its cancellation came too late and returned its row, but the session checks for a cancellation
  after every row.
- **Fix:** the rows of a `muro` procedure are sent without that check.
- **Test:** `CancelledMoveTest`.
