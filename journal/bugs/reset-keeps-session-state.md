# A pool's reset keeps the previous client's role

- **Found by** the tester of drivers.
- **Symptom:** `RESET SESSION AUTHORIZATION` kept the role. An error later in the pipeline undid an acknowledged `DISCARD ALL`, but not `DISCARD TEMP`.
- **Cause:** the name was ignored. `DISCARD ALL` changed settings within the implicit transaction, and released the temporary schema outside it.
- **Fix:** the reset includes the role. `DISCARD ALL` commits at once, as in PostgreSQL, and clears `muro.read_timestamp`. `DISCARD TEMP` takes effect at its commit.
- **Test:** `SessionResetTest`.
