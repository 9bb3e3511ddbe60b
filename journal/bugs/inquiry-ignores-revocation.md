# pg_has_role ignored a REVOKE in an open transaction

- **Found by:** the tester of privileges. The tester of the fixes found the owner of an action.
- **Symptom:** A view that selects rows by `pg_has_role` went on showing them. After `OWNER TO`, a cascade in an open transaction got 42501.
- **Cause:** Both took roles and owners from the snapshot's catalog, while privileges are checked in the newest one.
- **Fix:** `ObjectHistory` finds the newest owner and grants for both.
- **Cost:** Except for the bootstrap user, these functions need the catalog's lease.
- **Test:** `RoleTest.openTransactionFollowsNewOwnersAndMemberships`.
