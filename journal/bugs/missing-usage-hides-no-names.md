# A schema without USAGE stayed in the search path

- **Found by:** comparing with PostgreSQL.
- **Symptom:** A name that such a schema has gave 42501. PostgreSQL skips the schema, and finds the name in a later one.
- **Cause:** Names were bound, and plans cached, by the path alone. Privileges were checked afterwards.
- **Fix:** A `SearchPath` has its role, and each lookup removes the schemas that the catalog hides from it. A hidden schema is a dependency of the statement. Each execution still checks `USAGE` against the newest grants.
- **Test:** `ledger-dependencies.sql`.
- **Cost:** Roles no longer share the plans of an explicit path. With `$user`, as in the default path, they never did.
