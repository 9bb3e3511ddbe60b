# Views, checks and their dumps changed their meaning

All were found by the tester of clients, with plain SQL.

| Symptom | Cause | Fix |
|---|---|---|
| A time literal in `ROW(...)` of a view or `RETURN` body followed the reader's zone. | `TimeLiterals` found a literal by the identity of its constant, which a constructor replaces. | It uses that of the encoded value. |
| After `ALTER COLUMN TYPE` from a domain over `int` to `numeric`, a check divided as `numeric`. | The printed text lacked the cast to the base type, which PostgreSQL stores. | `Definitions.toWrittenCast` adds it. |
| A literal of a table's row in `coalesce`, `CASE`, `UNION` or a named argument shifted its fields after `DROP COLUMN`. | Only casts and positional arguments adapted it. | Every conversion to a row type calls `AddedFields`. |
| After `ADD COLUMN`, a dumped view needed the privilege on all columns of its table, and prevented their drop. | The subquery that hides added columns selected all others. | It selects NULL for those that the view does not use. |
| A dump sent a view's call of the built-in `round` to the user's overload. | Calls were qualified by their names. | The binder reports the routine of each call. |
| A `RETURN` body read the permanent table that a temporary one hid. | Only a temporary definition had the temporary schema in its path. | It has that of its dependencies. Another session's call gets 0A000. |
| `RETURNS TABLE (r pair)` refused a query with the fields of `pair`. | The result was matched with the one parameter. | `RoutineDescriptor.expandsResult`. |
| The dump of an index on another table's row type did not restore after that table's rename, new column or drop. | The index kept the old type. | It follows a rename, and is printed with NULL for added fields, or as an anonymous row. |

- **Not copied:** PostgreSQL gives a stored row literal the default of an added column until the table is next rewritten. Muro gives it NULL.
- **Tests:** `DumpRoundTripTest` and `ExpressionRoundTripTest`, whose generators now make the first five forms; `teller-derived-types.sql` and `dump-round-trip.sql`.
