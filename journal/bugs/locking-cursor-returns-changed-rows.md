# A locking cursor returned rows that its transaction had changed since

- **Found by:** a comparison of cursors with PostgreSQL.
- **Symptom:** The cursor returned its rows as of its Bind. PostgreSQL omits those that the transaction, or a function of the query,
  updates or deletes before their fetch.
- **Cause:** Muro read and locked all rows at once. PostgreSQL locks each at its fetch, and cannot lock a replaced version.
- **Fix:** Such a query has a plan of its own, which runs on demand and rechecks each row between the select list and the limit against
  `ReplacedRowTracker`. The write buffer cannot serve for that, since an update to equal values writes nothing. A subquery's own locking
  clause has no recheck: when PostgreSQL locks those rows depends on its plan.
- **First attempt:** Reading on demand kept the statement's snapshot open, so the tester of clients got 53200 after updating 560,000 fetched rows.
  A cursor without `LIMIT` or volatile functions now spills its rows at the first fetch, and the keys are packed.
- **Cost:** While the cursor is open, each changed row of its tables takes about 35 bytes. If memory runs out, its next fetch gets 53200.
- **Test:** `LockingCursorTest`, `PostgresDifferenceTest`.
