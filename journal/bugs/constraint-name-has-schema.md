# CONSTRAINT_NAME had the table's schema

- **Found by:** the tester of triggers.
- **Symptom:** A handler got `bank.logins_email_key`, and took the wrong branch. `GRANT` and `REVOKE` of a role also had the tags of privileges.
- **Cause:** Only the protocol's writer removed the schema from the stored name.
- **Fix:** `ConstraintViolationException.getConstraintName` does it for both.
- **Test:** `ledger-privileges.sql`.
