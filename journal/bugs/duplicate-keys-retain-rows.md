# An INSERT of existing keys exhausted the heap

- **Found by:** a rerun of the storage tester's script.
- **Symptom:** an `INSERT` of 500 empty rows ended its node if 110 of the keys had stored rows of 3.9 MB.
- **Cause:** the new search for a statement's first invalid row kept every stored row, although it needs only the keys.
- **Fix:** checks of unique keys hold the values of one round of reads at a time.
- **Test:** `MemoryLimitTest.duplicateKeysRetainNoStoredRows`.
