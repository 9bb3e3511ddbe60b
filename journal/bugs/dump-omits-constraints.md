# A dump omitted placement constraints

- **Found by:** a review of the documented limits.
- **Symptom:** `pg_dump` succeeded without a table's constraint, so its restore stored the rows at forbidden sites.
- **Cause:** pg_dump writes only what PostgreSQL's catalog can express.
- **Rejected:** A notice, which pg_dump prints only with `--verbose`. A table option or a security label, which PostgreSQL refuses. A comment, which `--no-comments` omits.
- **Fix:** pg_dump's sessions see an always true `CHECK` with the constraint as text (`DumpedPlacement`). Other sessions do not, since migration tools would try to drop it.
  `CREATE TABLE` replaces it by the constraint (`PlacementImporter`). A new root table now gets a group at its allowed sites if there is none; before, its first rows could be written
  elsewhere, also under a constraint that had outlasted a dropped table. The allocator no longer merges such a group away while the creating transaction is open.
- **Cost:** A table that is restored into PostgreSQL has one more check. An inherited constraint becomes the descendant's own. Restoring a constraint needs a superuser, like setting one.
  [A later fix](repair-ignores-uncommitted-constraint.md) tells the allocator of the constraint before its commit.
- **Test:** `PlacementConstraintTest.dumpCarriesTheConstraintsThroughPostgres` and the cases after it; `FamiliesTest`.
