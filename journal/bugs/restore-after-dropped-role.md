# A cluster that has had a role refuses a restore (open)

- **Found by:** the tester of backups.
- **Symptom:** After all tables, types and roles were dropped, a restore still fails with 55000.
- **Cause:** The catalog keeps its counter of roles, and the restore takes that for an object.
- **Fix:** None yet. Ignoring the counter is unsafe: a dropped role's open session would become the restored role with its identifier. The message now names the condition; restore into a new cluster.
- **Test:** `ArchiveHealthTest.emptiedClusterCanBeRestored`, an expected failure.
