# Errors of COPY and of foreign keys showed unreadable values

- **Found by:** the tester of privileges.
- **Symptom:** A role without `SELECT` saw the failing row of a `COPY`, with its defaults, and the key of a parent that it could not read.
- **Cause:** The row checks and the deferred unique checks of `COPY` bypassed `translateError`. A violation named only the constraint's table.
- **Fix:** Both go through it, and a violation names the table whose values it shows.
- **Test:** `HiddenValuesTest`.
