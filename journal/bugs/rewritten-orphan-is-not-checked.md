# A second update of an orphan was not checked

- **Found by** the seeded comparison of cascades.
- **Symptom:** PostgreSQL checks the unchanged foreign keys of an updated row if the transaction has written it before, and so gives 23503 for an orphan. Muro does so only [within one statement](actions-precede-checks.md). It stores no new orphan.
- **Fix:** Only a key that is `NOT VALID` or was suspended can have orphans, so only the updated rows of those tables are collected, per transaction. A second update checks those keys. Savepoints, handlers and replays remove the rows that they undo.
- **Cost:** In such a table, an update also reads those keys' columns, and a second update of a row locks it at once instead of travelling with the commit. The set has at most 4 MiB; further rows are not checked again.
- **Test:** `TellerSqlTest`, with `teller-first-error.sql`.
