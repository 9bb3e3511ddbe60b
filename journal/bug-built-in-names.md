# A user's objects with built-in names were resolved wrongly

**Found by** comparisons with PostgreSQL, and by the testers of SQL and of recorded histories.

| Symptom | Cause | Fix |
|---|---|---|
| A user's `sum(text)` or `unnest(int)` got 42883. In `FROM`, a user's `generate_series` beat a closer built-in one. | Only scalar built-in functions were scored against routines. | Aggregates and set-returning functions are scored too. |
| A user's table `pg_tables` hid the catalog's. | The binder preferred `public`. | It prefers `pg_catalog`. Views that a release has stored keep their tables. |
| An open writer kept calling a built-in function after a migration had added a closer overload. | Only an overload of a routine fenced the tables. | That of a built-in function does too. |
| `'hue[]'::regtype` got 42704 for an enum. | The brackets were quoted as part of the name. | They are split off first. |

**Cost.** A table with a catalog's name must be written as `public.name`. Without the schema, a change of it gets 0A000, and so does
a query while `search_path` has `public` before `pg_catalog`.

**Tests.** `teller-built-in-names.sql` and `BuiltInNameTest`.
