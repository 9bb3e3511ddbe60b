# Schemas and temporary tables

The catalog, privileges, dependencies, rewrites, placement constraints and backups all identify an object by one string.

| Option | Verdict |
|---|---|
| A schema field in each descriptor and reference | Not built. It changes most stored types, and every lookup by name. |
| A stored name with a separator that no identifier has | Not built. It would reach error messages, `muro.*` views and the arguments of procedures. |
| The stored name `schema.name`, and plain `name` in `public` | Chosen. Released catalogs need no conversion, and only the binder and `pg_catalog` split names. |

The cost is that `public."a.b"` and the schema `a` cannot coexist, and that renaming a schema would rename every object in it, which is not built.

Temporary tables are ordinary tables in a schema per session, so transactions, savepoints, replay and distributed joins need no new code.
Their creation takes the catalog's lock. A catalog and a store per session would avoid that, and are the next step if applications create them often.

A view stores its text, and `pg_dump` restores with an empty path. `ViewDefinition` therefore qualifies each name that the reader's path would not find.
