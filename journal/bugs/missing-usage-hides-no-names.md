# A schema without USAGE stays in the search path

- **Found by:** comparing with PostgreSQL.
- **Symptom:** A name that such a schema has gives 42501. PostgreSQL skips the schema, and finds the name in a later one.
- **Cause:** Names are bound, and plans are cached, by the path alone. Privileges are checked afterwards, at each execution.
- **Status:** Open, and not attempted. The path would have to depend on the role's newest grants, for every prepared statement.
- **Test:** `OpenTriggerAndPrivilegeBugsTest`, as an expected failure.
