# Views, checks and their dumps changed their meaning

All were found by the tester of clients, with plain SQL.

| Symptom | Cause | Fix |
|---|---|---|
| A time literal in `ROW(...)` of a view or `RETURN` body followed the reader's zone. | `TimeLiterals` found a literal by the identity of its constant, which a constructor replaces. | It uses that of the encoded value. |
| After `ALTER COLUMN TYPE` from a domain over `int` to `numeric`, a check divided as `numeric`. | The printed text lacked the cast to the base type, which PostgreSQL stores. | `Definitions.toWrittenCast` adds it. |
| A literal of a table's row in `coalesce`, `CASE`, `UNION` or a named argument shifted its fields after `DROP COLUMN`. | Only casts and positional arguments adapted it. | Every conversion to a row type calls `AddedFields`. |
| After `ADD COLUMN`, a dumped view needed the privilege on all columns of its table, and prevented their drop. | The subquery that hides added columns selected all others. | It selects NULL for those that the view does not use. |
| A dump sent a view's call of the built-in `round` to the user's overload. | Calls were qualified by their names. | The binder reports the routine of each call. |

- **Not copied:** PostgreSQL gives a stored row literal the default of an added column until the table is next rewritten. Muro gives it NULL.
- **Tests:** `DumpRoundTripTest` and `ExpressionRoundTripTest`, whose generators now make each of these forms.
