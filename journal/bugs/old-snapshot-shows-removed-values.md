# A first grant showed a dropped column to an open snapshot

- **Found by:** the tester of privileges.
- **Symptom:** After `DROP COLUMN pin` or a masking `ALTER COLUMN TYPE`, and then `GRANT SELECT`, a role's older snapshot returned the PINs.
- **Cause:** `ObjectHistory` applied the newest grants to the old rows of the same table.
- **Fix:** If the column was dropped, or the table's rows were replaced, the role must also have had the privilege at the snapshot.
- **Cost:** A transaction that spans both a rewrite of a table and its role's first grant on it gets 42501 until it ends.
- **Test:** `HiddenValuesTest`.
