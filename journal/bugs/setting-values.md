# Two settings differed from PostgreSQL

- **Found by:** the tester of clients, and a search for the same mistake.
- **Symptom:** `synchronous_commit = true` got 22023, and `current_setting` gave `transaction_read_only` as off in a
  read-only transaction. The tester also saw it give an empty `muro.read_timestamp`.
- **Cause:** The first accepted only two spellings of a boolean. Only `SHOW` knew the values that are not kept with the
  settings.
- **Fix:** All spellings are accepted, and the context of a statement has the access mode. `muro.read_timestamp` stays
  for `SHOW` only, as documented, since a query replaces it.
- **Test:** `PostgresDifferenceTest.currentSettingAgreesWithShow`, and `LivePostgresTest` with `live-edge-cases.sql`.
