# A stale query mixed an older catalog with newer rows

- **Found by:** the engineer of the catalog, by reading; reproduced in the simulator.
- **Symptom:** At a node that lost the system group before a migration, a stale query saw the migration's row, but not its table in `pg_tables`.
- **Cause:** The cached catalog and the site's copies were on different sides of the commit.
- **Fix:** Without the system group, the snapshot takes the timestamp at which the catalog was last confirmed. If the copies can't serve
  that, the transaction reads only one of the two. Fencing the tables that a migration writes would miss later writes that depend on it.
- **Cost:** Idle nodes read the catalog's version twice a second, as busy ones did, so that a stale block at a cut-off site is at most about
  0.5 s older than before.
- **Test:** `StaleCatalogMixTest`.
