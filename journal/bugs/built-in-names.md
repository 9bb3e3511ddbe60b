# A user's objects with built-in names were resolved wrongly

**Found by** comparisons with PostgreSQL, and by the testers of SQL and of recorded histories.

| Symptom | Cause | Fix |
|---|---|---|
| A user's `sum(text)` or `unnest(int)` got 42883. In `FROM`, a user's `generate_series` beat a closer built-in one. | Only scalar built-in functions were scored against routines. | Aggregates and set-returning functions are scored too. |
| A user's table `pg_tables` hid the catalog's. | The binder preferred `public`. | See below. A first attempt to prefer `pg_catalog` broke the views of a table that was renamed to such a name, and was undone. |
| An open writer kept calling a built-in function after a migration had added a closer overload. | Only an overload of a routine fenced the tables. | That of a built-in function does too. |
| `'hue[]'::regtype` got 42704 for an enum. | The brackets were quoted as part of the name. | They are split off first. |

These fixes left the cause: binding ignored `search_path`, because all sessions share one bound statement. So with an empty path
`DROP TABLE IF EXISTS fees` dropped the table, and with `public` first a built-in aggregate still beat a user's function.

**Fix.** `NameResolver` walks the path for every name. Statements and routines are cached per path. The key is the parsed path without
the schemas that don't exist, so `"$user", public` and `public` share an entry, and an execution compares one reference.

| Question | Rejected | Chosen |
|---|---|---|
| How a shared statement sees the path | A run-time check in the plan, as before. It can only refuse, and each kind of name needs its own. | One bound form per path. |
| How a view, which is bound from text, keeps its meaning | Its dependencies alone. They can't tell `pg_tables` from `public.pg_tables` in one query. | It stores its path, and sees only its dependencies in `public`. Older views prefer those, as they did. |
| How a stored `nextval('s')` keeps its meaning | Rewriting all stored defaults. | The function takes a name in `public`. The binder resolves a literal, and wraps a computed name in a lookup. |

**Tests.** `teller-search-path.sql` and `teller-built-in-names.sql`, against PostgreSQL; `SearchPathTest`, `BuiltInNameTest`, `NameResolverTest`.
