# Time literals in stored definitions

A literal such as `'2027-01-01'` for a `timestamptz` was stored as a cast, and a view as its text. Each session read it in its
own zone, so a `CHECK` accepted rows that it forbade. PostgreSQL fixes the value when the object is defined.

A schema change is now bound again when it runs, with the session's context, and such literals become constants.

| Option for views | Why not |
|---|---|
| Store the zone, date order and time beside the text | The value would change with the zone database, and the stored format with it. |
| Store the bound plan | Every planner change would become a format change. |
| Replace the literal in the text by its value | Chosen. The ISO form with an offset means the same everywhere. |

The first version also replaced the literals of a referenced view, at offsets of the wrong text. A recorded answer from
PostgreSQL found that.

The backfill of an online rewrite ran in UTC and without a user. Its context is now stored in the transaction that starts the
rewrite, so a node that resumes it uses the same one. For definitions that 0.2.0 stored, see [bug-released-time-literals.md](bugs/released-time-literals.md).
