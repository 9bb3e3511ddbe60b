# An undone `setval` replaced another session's (fixed)

- **Found by:** the tester of the core.
- **Symptom:** While one transaction had altered a sequence, another session set it to 1000. The first then set it to 1 and rolled back. The next value was 2.
- **Cause:** `setval` deleted the counter's record of the committed definition's last value, so nothing could restore it.
- **Fix:** It updates that record, as `nextval` does.
- **Test:** `SequenceDifferenceTest.undoneSetvalKeepsAnotherSessionsValue`.
