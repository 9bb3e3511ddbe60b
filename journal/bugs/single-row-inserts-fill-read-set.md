# Many single-row statements in one transaction got 54000

- **Found by** the tester of clients.
- **Symptom:** `executemany` of 150,000 inserts with keys of 64 bytes reached the limit of 7 MiB of locked keys. Nothing was applied.
- **Cause:** Each insert locks its key, and the read set must fit into one log entry. Covering spans joined only the keys of one request.
- **Fix:** From 6.5 MiB on, a read locks its whole key space within its group, and the read set lists that span once. No stamps are merged: if the span is
  unchanged from its first read until the commit, so is every later read in it. A read of an unreplicated write still gets its own entry.
- **Cost:** Such a transaction then blocks the other writers of that table or index, which one of 6.5 to 7 MiB did not before.
- **Test:** `ManySmallStatementsTest`.
