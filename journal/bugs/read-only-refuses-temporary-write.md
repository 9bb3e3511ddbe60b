# A read-only transaction could not write to a temporary table

- **Found by:** the tester of drivers.
- **Symptom:** 25006, where PostgreSQL permits the write.
- **Cause:** such a transaction ran on a snapshot, which cannot write, and the checks ignored the kind of table.
- **Fix:** in a session with a temporary schema it runs like a plain `BEGIN`, and the checks exempt temporary tables and their sequences. With `muro.max_staleness` it stays a snapshot.
- **Cost:** those sessions' read-only blocks track their reads, as plain ones do.
- **Test:** `ReadOnlyTemporaryTableTest`.
