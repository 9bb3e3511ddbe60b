# A dump omits placement constraints (open)

- **Found by:** a review of the documented limits.
- **Symptom:** `pg_dump` succeeds without a table's constraint, so its restore can store the rows at forbidden sites.
- **Cause:** pg_dump writes only what PostgreSQL's catalog can express.
- **Attempt:** The node sends a notice when pg_dump locks a constrained table. pg_dump 15 prints notices only with `--verbose`, so a plain run stays silent.
  A table option or a security label would carry the constraint, but PostgreSQL refuses both when it loads such a dump, which works today. Neither was built.
- **Test:** `PlacementConstraintTest.dumpHasOrReportsTheConstraints`, an expected failure.
