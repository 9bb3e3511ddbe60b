# `recover` ran cancelled restores and ended batches again (fixed)

- **Found by:** the tester of the operator's tools as a lead; then shown on real processes.
- **Symptom:** the system group's surviving voter had missed the end of a job. After `recover` had exited with 0 and "no commit is lost" for the table,
  a cancelled batch charged all 50,000 fees, and a finished one charged them twice. A cancelled restore took over the mark of a later one, and installed the wrong backup.
- **Cause:** the job's record came from the old copy, and the system group's leader adopts every running job.
- **Fix:** a plan with a loss writes a marker per kind of job (`JobAbortMarkers`). Each process applies the markers before it lists, starts or changes a job, which fails the unfinished jobs of those kinds, and the command reports them.
  Batches are always marked, since lost chunks repeat too. Restores are marked if the system group has a loss and its copy lacks the newest catalog. The plan cannot rewrite the records itself, since the survivors' reports lack them.
- **Cost:** a batch that was really running needs another call. Each process reads the markers once. Nodes of protocol 8 ignore them.
- **Not covered:** a restore whose cancellation no survivor has seen any effect of starts again, and a batch's name is forgotten if the system group's copy precedes its start. Both are commits in the reported window.
- **Test:** `LossWindowTest.cancelledRestoreIsNotRepeatedAfterARecovery`, `finishedBatchIsNotRepeatedAfterARecovery`.
