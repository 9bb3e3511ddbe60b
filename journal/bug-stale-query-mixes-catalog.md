# A stale query may mix an older catalog with newer rows

- **Found by:** the engineer of the catalog, by reading.
- **Symptom:** suspected only. At a site that is cut off while a migration commits, a stale query of `pg_catalog` and of rows
  would report the catalog's earlier time, and hold the migration's rows.
- **Cause:** the cached catalog and the site's copies can be on different sides of the commit.
- **State:** no reproduction and no fix was attempted, so there is no test.
