# A unique index was created over duplicates during a forced recovery (open)

- **Found by:** a tester of the recovery fixes, in one run without a control.
- **Symptom:** `CREATE UNIQUE INDEX` got 40003 during `recover --force --accept-data-loss`, and its job finished without an error.
  The rebuild then failed, and the index stayed invalid. Lookups were right.
- **Probable cause:** The [invalidation](bug-index-outlasts-forced-recovery.md) includes shadow indexes, so the backfill checks
  nothing. It stays, since lookups missed rows without it.
- **Test:** None, and no fix was tried.
