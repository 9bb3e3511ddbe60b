# A cluster that had had a role refused a restore

- **Found by:** the tester of backups.
- **Symptom:** After all tables, types and roles were dropped, a restore still failed with 55000.
- **Cause:** The catalog keeps its counter of roles, and the restore took that for an object. Ignoring it is unsafe: a dropped role's open session would become the restored role with its identifier.
- **Fix:** The restore numbers its roles above all that the cluster has had. A failed restore keeps the counter.
- **Cost:** In such a cluster, restored roles have other OIDs than in the backup.
- **Test:** `ArchiveHealthTest.emptiedClusterCanBeRestored`.
