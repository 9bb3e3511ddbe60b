# A lock on a key waits for updates of other columns (open)

- **Found by:** a tester of clients, with Spring's `REQUIRES_NEW`. 0.3.0 has it too.
- **Symptom:** An insert that references a secondary unique key waits for an open update of the parent's balance, and so does `FOR KEY SHARE`.
  A thread that holds both transactions waits until its timeout. PostgreSQL does not wait.
- **Cause:** A presence lock conflicts only with a deletion, so it protects only the primary key. Both statements therefore share-lock the whole row.
- **Not tried:** A reference could lock the unique index's entry instead. `FOR KEY SHARE` returns values, which the open update would invalidate.
- **Test:** `ReferencedKeyLockTest`, an expected failure.
