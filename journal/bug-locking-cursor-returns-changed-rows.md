# A `FOR UPDATE` cursor returns rows that its transaction has changed since (open)

- **Found by:** a comparison of cursors with PostgreSQL.
- **Symptom:** The cursor returns the rows as of its Bind. PostgreSQL omits those that the transaction updates or deletes before their fetch.
- **Cause:** Muro reads and locks all rows at once. PostgreSQL locks each at its fetch, and cannot lock a replaced version.
- **Fix:** None was attempted. The buffered rows would need the storage keys of all their tables.
- **Test:** `PostgresDifferenceTest.lockingCursorSkipsARowThatItsTransactionHasDeleted`, an expected failure.
