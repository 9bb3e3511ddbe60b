# A lock on a key waits for updates of other columns

- **Found by:** a tester of clients, with Spring's `REQUIRES_NEW`. 0.3.0 has it too.
- **Symptom:** An insert that referenced a secondary unique key waited for an open update of the parent's balance, and so did `FOR KEY SHARE`.
  A thread that holds both transactions waits until its timeout. PostgreSQL does not wait.
- **Cause:** A presence lock conflicts only with a deletion, so it protects only the primary key. Both statements therefore share-locked the whole row.
- **Fix:** A reference to a global unique index locks only the index's entry. Other references, and `FOR KEY SHARE`, take [column locks](insert-blocks-writers-of-read-rows.md).
  `FOR KEY SHARE` waits only for the open writers of unique keys. It returns the committed values of other columns, and the commit of their open writer waits for it instead.
- **The tester of the change** found that an outer `FOR KEY SHARE` replaced its subquery's stronger clause, which are now combined for each table; that upserts, `MERGE` and `WITH` named no columns; and that a shared
  clause outside a block took a guard, which is a writer's lock.
- **Difference that remains:** while `SELECT balance ... FOR KEY SHARE` is open, an update of that balance waits, as for any read of a transaction that may write.
- **Cost:** A new request, from protocol 9 on.
- **Test:** `ReferencedKeyLockTest`.
