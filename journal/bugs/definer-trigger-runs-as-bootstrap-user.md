# A SECURITY DEFINER trigger function ran as the bootstrap user

- **Found by:** the tester of public reports. A reviewer of the code found the missing role setting.
- **Symptom:** A role without grants defined such a function in `pg_temp`, fired it, and made itself a superuser.
- **Cause:** A trigger function is compiled with `NEW`, `OLD` and the `TG_` variables as its parameters. The owner was looked up by that form's
  signature, and an object without an ACL belongs to the bootstrap user. A context without a role setting also meant that user.
- **Fix:** `RoutineCache` takes the owner of the declared signature. `AccessControl.getOwnerId` fails with 42501 for an object that the catalog lacks, and
  a missing setting is `CurrentRole.UNKNOWN_ID`, which has no privilege. Internal sessions name the bootstrap user explicitly.
- **Same mistake elsewhere:** A dropped view counted as the bootstrap user's in the newest catalog. The triggers of a `TRUNCATE` in a `SECURITY DEFINER`
  routine ran as its caller. A call now takes its role from the calling expression's context, and not from the routine that happens to be running.
- **Test:** `ledger-owners.sql`, `MissingIdentityTest`.
