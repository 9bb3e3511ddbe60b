# A locking cursor returned rows that its transaction had changed since

- **Found by:** a comparison of cursors with PostgreSQL.
- **Symptom:** The cursor returned its rows as of its Bind. PostgreSQL omits those that the transaction, or a function of the query,
  updates or deletes before their fetch.
- **Cause:** Muro read and locked all rows at once. PostgreSQL locks each at its fetch, and cannot lock a replaced version.
- **Fix:** Such a query has a plan of its own, which runs on demand and rechecks each row between the select list and the limit against
  `ReplacedRowTracker`. The write buffer cannot serve for that, since an update to equal values writes nothing. A subquery's own locking
  clause has no recheck: when PostgreSQL locks those rows depends on its plan.
- **Cost:** While the cursor is open, each changed row of its tables takes memory. If that runs out, its next fetch gets 53200.
- **Test:** `LockingCursorTest`, `PostgresDifferenceTest`.
