# HEADER MATCH accepted an empty file

- **Found by:** the tester of applications.
- **Symptom:** a transaction that deleted a table's rows and loaded a failed export committed.
- **Cause:** only a first record was compared with the columns.
- **Fix:** an input without a record gets 22P04.
- **Test:** `PartialInputTest`.
