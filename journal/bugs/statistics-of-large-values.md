# Statistics of large `jsonb` values exhausted the heap

- **Found by:** the tester of memory limits.
- **Symptom:** With 500 documents of 1 MB and no client, one leader after the other exited with `OutOfMemoryError`, also
  after a restart.
- **Cause:** The sample kept 1,024 rows and cut only text and `bytea`. A `jsonb` value or an array counted as 9 bytes,
  so the byte limit of a block did not end the read either.
- **Fix:** The sample never exceeds 256 KiB, whatever the types and the number of columns. Documents and arrays count
  with their size, and a large one is hashed without being parsed.
- **Test:** `TableSketchTest`.
- **Cost:** Predicates on documents over 4 KiB are estimated less well.
