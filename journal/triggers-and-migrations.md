# Triggers, referential actions and migrations

Of eleven open-source ledger and queue schemas, four need referential actions, four need row triggers, four need composite types and four need `EXECUTE`.
The alternatives below were rejected by reasoning. None was built or timed.

## Decisions

| Subject | Chosen | Rejected, and why |
|---|---|---|
| Which writes may skip the gateway | `TriggeredActions`, from the catalog, at plan time. A table without any gets the plans that it had. | A check in each of the five write paths, which the next path would forget. |
| Referential actions | One pass per foreign key and level, which reads all referencing rows before it changes one | PostgreSQL's statement per parent row. It costs a round trip per row, and it is wrong here: Muro allows `SET id = id + 1`, and a child would then follow every step. |
| Children stored under a deleted parent | The orphan paths that routines already use | Deleting children first, which shows `BEFORE` triggers a parent that PostgreSQL has removed. The price is that descendants move once per level within the write buffer. |
| Trigger calls | An ordinary routine per table, with `NEW`, `OLD` and `TG_*` as parameters | A second calling convention in the interpreter. |
| `AFTER` triggers | They do not count as writing during their statement | Counting them turns on orphan paths, whose locking parent lookup makes an insert wait for the deltas on a hot account. |
| `COPY` with triggers | Spool the input, and run one `INSERT` | Firing per batch, where a statement trigger would fire several times. |
| Composite values | A `SqlArray` with field names | Passing types to every formatter. Stored values repeat the names, so attributes cannot be renamed. |
| `ALTER COLUMN TYPE` | Widening edits the catalog. Anything else copies to new key spaces in one transaction | An online rewrite: after the switch, writers must maintain the old form, and `USING` has no inverse. |
| GIN | An entry per hashed term. A query seeks one required term and rechecks | Intersecting several terms, which needs a new operator. One term gives no duplicates, and the planner's sample estimates it. A common trigram still reads many rows. |

## What the comparisons found

- A script that agreed hid `pg_trigger_depth() = 0` in `TRUNCATE` triggers, because the test client compared only the SQLSTATE of notices. It now compares their text too.
- The first GIN seek described itself as `terms = term`. The estimator evaluates conditions on sampled rows, so that failed once a table had statistics.
- Deferred triggers first ran after the session had given up its transaction.

## Review

About 200 further statements were compared with PostgreSQL 15. No row was lost. Three differences were bugs, which `ledger-schemas.sql` now covers:

- Only queries and DML required `USAGE` on a schema. A role with a leftover table privilege could still `TRUNCATE` the table, or read it through a view of its own.
- An update tested only the checks of its own columns. That is right for a validated check, but not for a `NOT VALID` one.
- `SET CONSTRAINTS` ignored the schema of a name.
