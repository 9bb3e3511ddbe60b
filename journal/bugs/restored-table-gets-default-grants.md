# A restored table gets the default privileges

- **Found by:** the tester of the operator's tools.
- **Symptom:** A role read the copy of a table that was revoked from it.
- **Cause:** `restore --table` ran a plain `CREATE TABLE`.
- **Fix:** Its transaction revokes all grants.
- **Test:** `TableRestoreTest`.
