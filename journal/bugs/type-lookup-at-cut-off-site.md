# A driver that reads `pg_type` could not connect at a cut-off site

- **Found by:** an audit of the promises, by which connecting needs no other site.
- **Symptom:** The lookup got 57P03, unless the startup options set `muro.max_staleness`.
- **Cause:** `pg_type` lists enums, so it [needs a current catalog](keyless-query-uses-old-catalog.md). Its earlier exemption gave
  unmarked stale answers.
- **Fix:** `TypeLookup` proves from the syntax and the parameters that no enum can change a result. That needed a ban on new enums
  with the five names of extension types that drivers look for.

  No list of all types can be both fresh and available while the other sites may create an enum. The options for such a list:

  | Option | Verdict |
  |---|---|
  | Serve the exact lists of known drivers from the cache, marked stale | In 0.4.0. It breaks P4, since the client has not asked for stale reads. |
  | Serve only the built-in rows | A wrong answer: the driver would decode the arrays of existing enums as text for the connection's lifetime. |
  | Make `CREATE TYPE` wait for every node | One dead node would block migrations. |
  | Treat the list as any other read | Chosen. It gets 57P03 unless the session allows stale reads. |
- **Failed attempt:** Every change of `pg_type` left a fence in all groups, as a revocation does, and any one group could then confirm the list. `driverListsTheArrayTypes` passed, but two simulations failed.
  Each table has a row type and an array type, so `CREATE TABLE` got 57P03 while an unrelated group lacked its majority. And a site that reaches no majority, which is the bug's case, still got 57P03. It was undone.
- **Why no fix exists for that site:** It receives the same messages whether or not the others have created a table. So its answer is outdated in one of the two cases, unless they may create none while any site is cut off.
- **Cost:** `CREATE TYPE` of `citext`, `geometry`, `hstore`, `lo` and `vector` gets 0A000; with these, R2DBC's lookup is constant.
  postgres.js and Sequelize list all types, so at a cut-off site they need `muro.max_staleness` in their startup options.
- **asyncpg** describes each array type before its first use, with a recursive query that `TypeLookup` cannot analyze, so `$1::int[]` got 57P03.
  That exact text now counts as constant if its parameter has only built-in types.
- **Test:** `ConnectionQueriesTest`, `CutOffCatalogTest`. pgjdbc, psycopg 2 and 3 and asyncpg connected at a partitioned site of a running cluster.
  Of postgres.js, Sequelize and R2DBC only the queries were run there. `OpenOutageBugsTest.driverListsTheArrayTypes` is an expected failure.
