# A user's objects with built-in names were resolved wrongly

**Found by** comparisons with PostgreSQL, and by the testers of SQL and of recorded histories.

| Symptom | Cause | Fix |
|---|---|---|
| A user's `sum(text)` or `unnest(int)` got 42883. In `FROM`, a user's `generate_series` beat a closer built-in one. | Only scalar built-in functions were scored against routines. | Aggregates and set-returning functions are scored too. |
| A user's table `pg_tables` hid the catalog's. | The binder preferred `public`. | Open. Preferring `pg_catalog` broke the views of a table that was renamed to such a name, and was undone. |
| An open writer kept calling a built-in function after a migration had added a closer overload. | Only an overload of a routine fenced the tables. | That of a built-in function does too. |
| `'hue[]'::regtype` got 42704 for an enum. | The brackets were quoted as part of the name. | They are split off first. |

**Open.** With `public` before `pg_catalog` in `search_path`, a built-in aggregate or set-returning function still beats a user's
with the same parameters. In `FROM`, the scoring caused that. It stays, since the earlier bug showed under default settings.

**Tests.** `teller-built-in-names.sql` and `BuiltInNameTest`.
