# Documented differences from PostgreSQL

**Found by** a review of the documents, and by comparing each listed case and its neighbors with PostgreSQL.

| Difference | Fix | Test |
|---|---|---|
| `current_setting` missed a `set_config` of its statement. | It reads the session's settings, once per row. | `teller-statement-rows.sql` |
| `RESTRICT` acted as `NO ACTION`. | Stored and enforced for new keys. | `teller-statement-references.sql` |
| Missing built-in functions got 42883, and an unsupported `CASCADE` 2BP01. | Both get 0A000. | `UnsupportedFunctionTest`, `ConsistentResultTest` |
| `current_schema`, `current_schemas` and `prosecdef` were constants, and a routine's `SET search_path` was dropped. | They follow the path. New routines store both clauses. | `teller-name-resolution.sql` |
| A built-in function beat a user's better overload, such as `date_trunc(text, date)`, and `pg_catalog.f()` could call the user's. | Both kinds get the same scores, and the schema counts. | The same |
| With `search_path = public, pg_catalog`, a user's function of a built-in's signature was ignored. | 0A000, since all sessions share one bound statement. | `PostgresDifferenceTest` |
| Renaming a table changed its OID and those of its constraints. | The catalog stores the OIDs that do not derive from their names. | `teller-name-resolution.sql` |
| `TZ` printed the offset for `EST` or `UTC+3`. | It takes the name from the setting. | The same |

| Kept | Why |
|---|---|
| `SET id = id + 1` or a swap of keys succeeds. | Wherever PostgreSQL accepts such an update, it stores the same rows. Refusing it would break programs that follow the released manual. |
| An `UPDATE` reports another row's violation. Volatile subqueries run in no fixed order. A `FOR` loop computes its rows ahead. A routine reads its time literals at each call. | PostgreSQL's outcome depends on its row order, plan, prefetching or plan cache. |
| An unqualified name with an empty path is accepted. | PostgreSQL refuses it, so no value differs. |
| `CACHE` is ignored, and sequences have gaps. | PostgreSQL promises no consecutive values. Their [order](sequence-order-across-nodes.md) is an open bug. |
| Every isolation level shows as `serializable`. | That is the level which applies. |
| The catalog omits the system's own objects and spells definitions differently. Errors and notices lack some fields. | They describe the server and not the user's data, and vary between PostgreSQL's versions too. |
