# A revocation beside a rename never reached a cut-off site

- **Found by:** the reviewer of the [revocation lease](roles-need-system-group.md).
- **Symptom:** After a transaction had renamed a table and revoked its grant, or a view was dropped, a role at a cut-off site with an available group read it stale, long after `muro.max_privilege_age`.
- **Cause:** `Revocations` matched objects by name, so a renamed one counted as dropped. Stale reads meet no fence, yet they used the revocation lease once the age had passed.
- **Fix:** An object that loses its name is compared with every added one. Stale reads do not use that lease.
- **Cost:** A transaction that drops or renames an object with grants, and adds one without them, counts as a revocation.
- **Test:** `RevocationTest`.
