# A dropped parent stops the cluster

- **Found by** a review of the code, and the tester of triggers and schemas.
- **Symptom:** the allocator clustered a table under a temporary one. When that session ended, or after `DROP SCHEMA ... CASCADE` of a parent, nodes exited and did not start again. A backup of that state stopped the restored cluster.
- **Cause:** only `DROP TABLE` and `TRUNCATE` gave the children their own keys first. `DROP SCHEMA`, the cleanup of temporary schemas and `ON COMMIT DROP` left a reference to a missing table, on which `Catalog.findParent` threw on the node loop.
- **Fix:** all routes pass through `SchemaTransaction.detachChildren`, which also covers children by a foreign key (0A000 before). `CatalogStore.writeCatalog` refuses a catalog with a new broken reference. Temporary and permanent tables share no path.
- **Stored damage:** decoding adds an empty placeholder for each missing parent, in a temporary schema without a session. The cleanup rewrites its children online, and drops it. Treating the child as a root does not work: its keys begin with values of the parent's ancestors, which its rows lack.
  A suffix of one value is the key itself, so such a child serves at once. Otherwise scans and global indexes serve, and whatever needs the parent's suffix gets 57P03 until the rewrite ends.
- **Cost:** one pass over the catalog for each change. A `clustering_path` between a temporary and a permanent table gets 22023.
- **Test:** `RandomSchemaEditTest`, `LostParentTest`.
