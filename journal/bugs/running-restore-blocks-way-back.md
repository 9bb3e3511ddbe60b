# A restore that ran during an upgrade broke the previous release

- **Found by:** the tester of the operator's tools.
- **Symptom:** 0c2ac4b6 started a restore, and an upgraded node finished or cancelled it. Nodes of 0c2ac4b6 then failed with XX000, and exited at their start.
- **Cause:** only the command required protocol version 9. The job stored a `ClearedVersion` in the catalog and a `clusterId` in its checkpoint.
- **Fix:** before `--finalize` the job stores neither, and continues from the previous release's checkpoint. It omits its initial clearing, which the groups could not fence.
  A cluster that was ever recovered imports again from the start, since the checkpoint does not tell when it was written. A backup of version 9 is refused.
- **Cost:** such a restore has the protection of version 8 against a former owner's delayed clearing, which is none. Making it wait for `--finalize` would close the way back, too.
- **Other jobs:** the checkpoints of backups, archives and scrubs are unchanged. Batches and rewrites gate their new fields.
- **Test:** `UnfinalizedRestoreTest`.
