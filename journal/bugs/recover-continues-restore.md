# A restore that outlasted `recover` succeeded without its rows (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** the rows' group lost its majority during a restore. After `recover`, the job ended as `succeeded`, with 20,514 of 55,000 rows. A finished job also ran again if the system group's copy was older, and overwrote the database.
- **Cause:** the job trusted its checkpoint, which was newer than the surviving copy of the rows. The recovery also erased the catalog's mark of a running restore.
- **Fix:** a checkpoint names its cluster, and the job starts again in another one. The mark stays. If the recovered catalog shows that the job had ended, it fails and changes nothing.
- **Test:** `LossWindowTest.restoreStartsAgainAfterARecovery`. `finishedRestoreIsNotRepeatedAfterARecovery` has the second case.
