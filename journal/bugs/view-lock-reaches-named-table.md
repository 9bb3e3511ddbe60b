# `LOCK` of a view reaches a table that the view only names (open)

- **Found by** the tester of the fixes to privileges. The owner of a view with `'t'::regclass` or `NULL::t` gets 42501 unless it may lock `t`. PostgreSQL allows it.
- **Cause:** `UtilityBinder.addRelation` follows a view's stored dependencies, which do not tell a table in `FROM` from one that is only named. It always locked both, and now also checks the owner's privilege,
  without which a view let any role lock any table.
- **Test:** `OpenTriggerAndPrivilegeBugsTest`, expected to fail.
