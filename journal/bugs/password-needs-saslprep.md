# Roles cannot log in with some passwords

- **Found by:** the tester of libraries.
- **Symptom:** A password with a soft hyphen, a Persian non-joiner or an emoji was accepted by `CREATE ROLE`, and refused at each login.
- **Cause:** The server applied NFKC, and libpq applies SASLprep.
- **Fix:** `SaslPrep` follows PostgreSQL. Such a password must be set again.
- **Test:** `PasswordPreparationTest`, against PostgreSQL's verifiers.
