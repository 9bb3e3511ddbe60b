# A domain's default called a function without EXECUTE

- **Found by:** the tester of the fixes of privileges.
- **Symptom:** `CREATE DOMAIN ... DEFAULT f()` was accepted, although documented as unsupported. An insertion then ran `f` unchecked, and `DROP FUNCTION` ignored the domain.
- **Cause:** The refusal asked only for the built-in functions that need the gateway.
- **Fix:** It also asks for routines. No release had domains.
- **Test:** `RoleTest.domainCallsNoRoutineWhosePrivilegeNobodyChecks`.
