# A running COPY misses a new trigger

- **Found by** a review of the code, and the tester of triggers and schemas.
- **Symptom:** a `COPY` of wide rows into an empty table committed rows that a trigger, created during the load, never saw.
- **Cause:** such a load begins a new transaction to change the table's layout, and so passes all fences since its start. It compared only columns and checks.
- **Fix:** it fails with 40001 after any change that fences its table, other than one of the layout: triggers, keys, sequences, routines and types. It checks privileges again, as before.
- **Test:** `DocumentLoadTest.schemaChangeDuringALoadAppliesToItsRows`.
