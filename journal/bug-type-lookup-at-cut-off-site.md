# A driver that reads `pg_type` could not connect at a cut-off site

- **Found by:** an audit of the promises, by which connecting needs no other site.
- **Symptom:** The lookup got 57P03, unless the startup options set `muro.max_staleness`.
- **Cause:** `pg_type` lists enums, so it [needs a current catalog](bug-keyless-query-uses-old-catalog.md). Its earlier exemption gave
  unmarked stale answers.
- **Fix:** `TypeLookup` proves from the syntax and the parameters that no enum can change a result. That needed a ban on new enums
  with the three names of extension types that drivers look for.

  No list of all types can be both fresh and available while the other sites may create an enum. So the exact lists of known drivers
  count as connecting: after at most 1 s without the system group, they are answered from the cache and marked stale.
- **Cost:** `CREATE TYPE hstore`, `citext` and `lo` get 0A000. A connection made during the cut treats an array of a newer enum
  as one made before the cut does.
- **Test:** `ConnectionQueriesTest`, `CutOffCatalogTest`. Django, SQLAlchemy on psycopg 2 and 3, postgres.js 3 and 4 and Sequelize
  connected at a partitioned site of a running cluster. R2DBC and psqlODBC were not run.
