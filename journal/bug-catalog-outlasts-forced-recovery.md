# A cached catalog outlasted a forced recovery

- **Found by:** the third tester of the operator's tools.
- **Symptom:** `recover --force --accept-data-loss` abandoned some schema changes. A node without a replica of the system group
  kept their catalog. Its `INSERT` into an abandoned table landed in a new one, and it ignored a new unique index.
- **Cause:** Caches and fences compare only versions. The recovered system group issued the same versions and key spaces again.
- **Fix:** A forced recovery raises the group's term by at least 10^9, and the catalog's version must be at least that multiple.
  Any node that sees such a term raises the version, skips 65,536 or more key spaces and fences all groups. Until then, other schema
  changes get 40001, which the node retries.

  The next tester took only the system group back. An intact group then showed an abandoned column's values in a new column, and a
  rewritten table was empty. So the node first asks the others for their cached catalogs, and restores the newest if any group's fence
  rejects the stored version. Restoring it always would break the groups that went back too.
- **Still open:** groups that end on different sides of a schema change, a later catalog that no reachable node has, and a group
  that is unavailable at that moment. [Indexes are rebuilt](bug-index-outlasts-forced-recovery.md), but that cannot restore a table's own rows:
  with it, the test's rewritten table is still empty. Its rows lie in a key space whose descriptor the catalog and all caches have dropped.
  A fix needs a stored history of table forms and a conversion per group, which was not attempted.
- **Limit:** Sequences go back with the system group, so the operator must check them.
- **Cost:** After a forced recovery of the system group, open transactions get 40001.
- **Test:** `AbandonedCatalogTest`, whose `groupThatAloneWentBackBeforeARewriteServesItsRows` is an expected failure.
