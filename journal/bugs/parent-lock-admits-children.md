# `FOR UPDATE` of a parent does not block the insert of a child (partly fixed)

- **Found by:** the tester of clients.
- **Symptom:** A transaction locked an account with `FOR UPDATE` to delete it. Another one inserted a card of that account at once, and the `DELETE` got 23503. In PostgreSQL the insert waits. The history stayed serializable.
- **Cause:** The check of a foreign key takes a presence lock, which conflicts only with a deletion. `FOR UPDATE` took a write lock, and the parser did not distinguish it from `FOR NO KEY UPDATE`.
- **Fix:** The explicit lock of `FOR UPDATE` on a single key has the mode of a deletion. `HoldLocks` records that for later leaders. `UPDATE` and `FOR NO KEY UPDATE` keep their modes, and so does all of protocol 8.
- **Cost:** As in PostgreSQL, `FOR UPDATE` now waits for open inserts of children, so two transactions that each insert a child and then lock the parent deadlock. A row that is found by key and rejected by the filter blocks them too.

Three alternating runs of `muro bench payday` for 18 s, on three nodes and 2,500 accounts:

| Machine, form, operations/s | Mean before, ms | After | Retried 40001 before | After |
|---|---|---|---|---|
| Idle, `locking`, 1,000 | 16.1, 17.2, 16.1 | 17.2, 16.2, 16.0 | 0, 0, 0 | 0, 0, 1 |
| Idle, `mixed`, 1,500 | 11.1, 11.3, 11.2 | 11.1, 11.3, 11.2 | 1, 2, 2 | 1, 6, 3 |
| Four busy cores, `mixed`, 680 | 12.0, 11.1, 10.9 | 11.3, 11.0, 10.7 | 2, 1, 0 | 4, 1, 2 |

No operation was missed. These runs are too few to show whether the retries have become more frequent.

## Still open

The tester of the fix reproduced all but the last case. None was attempted.

| Case | Reason |
|---|---|
| A scan of a range | Its lock includes the rows that the filter rejects. In the stronger mode, one query would block the children of a whole table. The returned rows would need a second round of locks. |
| `SKIP LOCKED`, `LOCK`, and tables with slices or column groups | Their reads do not pass a `FieldLock`. |
| A reference to a secondary key | It locks only the index entry, since [another fix](key-lock-waits-for-update.md). 0c2ac4b6 waited here. |
| A check under a read lease | It takes no lock at the leader. |
| A statement that also modifies the locked table | Its scans are told apart only by table. The first fix made the `UPDATE` block children too. |

- **Tests:** `ReferencedKeyLockTest`. `OpenDifferenceTest.forUpdateOfScannedRowsBlocksNewReferences` is an expected failure.
