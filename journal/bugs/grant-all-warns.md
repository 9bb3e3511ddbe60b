# `GRANT ALL` and `REVOKE ALL` by a grantee warn

- **Found by:** the tester of the core, as a lead.
- **Symptom:** A role with the grant option for some privileges got the warning 01007 or 01006 for `ALL`. PostgreSQL 15 gives none.
- **Cause:** `ALL` was treated like a list of every privilege.
- **Fix:** `ALL` warns only if the role may pass on nothing. The resulting privileges are unchanged.
- **Test:** `PrivilegeDifferenceTest.allWarnsOnlyIfTheGrantorMayPassOnNothing`.
