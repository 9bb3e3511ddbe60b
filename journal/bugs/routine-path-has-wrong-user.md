# `$user` in a routine named the wrong schema

- **Found by:** a reviewer of the code, and the testers of triggers and of public reports.
- **Symptom:** A `SECURITY DEFINER` routine read its caller's table. A routine with `SET search_path FROM CURRENT` updated a table in `public`.
- **Cause:** The session's path was resolved once, for the session's role, and a routine's path without any role.
- **Fix:** `SearchPath.of` resolves both for `current_user`. A routine is compiled for the path that holds after its role and `SET` clause are applied.
- **Cost:** A `SECURITY DEFINER` routine without `SET search_path` parses the path for each statement.
- **Test:** `ledger-owners.sql`.
