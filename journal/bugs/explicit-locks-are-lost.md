# An explicit lock does not always exclude others (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** An older transaction gets a row that a younger one has locked `FOR UPDATE`, and `LOCK` in a read-only transaction blocks no writer. A leader change, or 1 s of waiting for an advisory lock, also ends row locks. Transactions stay serializable, but work outside the database is not protected.
- **Cause:** Locks are only in the leader's memory, and an older transaction takes them to avoid a deadlock. A read-only transaction takes none.
- **Fix:** Not attempted. [Advisory locks](../../docs/reference/locks.md#advisory-locks) outlast these events.
- **Test:** `OpenDifferenceTest.rowLockBlocksAnOlderTransaction` and `tableLockOfAReadOnlyTransactionBlocksAWriter`.
