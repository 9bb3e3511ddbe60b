# A cached catalog outlasted a forced recovery

- **Found by:** the third tester of the operator's tools.
- **Symptom:** `recover --force --accept-data-loss` abandoned some schema changes. A node without a replica of the system group
  kept their catalog. Its `INSERT` into an abandoned table landed in a new one, and it ignored a new unique index.
- **Cause:** Caches and fences compare only versions. The recovered system group issued the same versions and key spaces again.
- **First fix:** A forced recovery raises the group's term by at least 10^9, and the catalog's version must be at least that multiple.
  Any node that sees such a term raises the version, skips 65,536 or more key spaces and fences all groups. Until then, other schema
  changes get 40001, which the node retries.

  The next tester took only the system group back. An intact group then showed an abandoned column's values in a new column, and a
  rewritten table was empty. So the node first asks the others for their cached catalogs, and restores the newest if any group's fence
  rejects the stored version. Restoring it always would break the groups that went back too.
- **It left open:** groups that end on different sides of a schema change, a later catalog that no reachable node has, and a group
  that is unavailable at that moment. [Indexes are rebuilt](index-outlasts-forced-recovery.md), but that cannot restore a table's own rows:
  with it, the test's rewritten table is still empty. Its rows lie in a key space whose descriptor the catalog and all caches have dropped.
  A fix needs a stored history of table forms and a conversion per group, which was not attempted.
- **Fix:** Now [a recovery starts a new cluster](../recovery-as-a-new-cluster.md), with one catalog in the system group and in all caches. The catalog records when each table's rows were last rewritten.
  A table with a copy from before that fails with XX001 instead of missing rows. Its rows are still not converted.
- **Test:** `AbandonedCatalogTest`.
