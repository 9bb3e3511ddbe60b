# A column that is added to a keyless table skips a number (open)

- **Found by:** a comparison of the system catalog with PostgreSQL's.
- **Symptom:** its `attnum` is one too high, as after a dropped column.
- **Cause:** probably the table's hidden key, which has a number too.
- **Fix:** not attempted yet.
- **Test:** `MissingFeatureTest.addedColumnOfKeylessTableHasTheNextNumber`, an expected failure.
