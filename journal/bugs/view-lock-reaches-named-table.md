# `LOCK` of a view reached a table that the view only names

- **Found by** the tester of the fixes to privileges. The owner of a view with `'t'::regclass` or `NULL::t` got 42501 unless it could lock `t`. PostgreSQL allows it.
- **Cause:** `UtilityBinder` followed a view's stored dependencies, which do not tell a table in `FROM` from one that is only named.
- **Fix:** It binds the view, and locks the relations on which that needs `SELECT`.
- **Test:** `ledger-dependencies.sql`.
