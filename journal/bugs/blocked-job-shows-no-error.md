# A job that could not advance showed no error

- **Found by:** a review of the code, and the testers of privileges and of loads.
- **Symptom:** a batch whose chunk always failed with 53200, or an index build on full disks, stayed `running` without an error.
- **Cause:** `SpanPass` only logged its workers' transient errors, and its periodic checkpoint cleared the job's error. `BackfillWorker` did not even report them.
- **Fix:** while no span advances, the pass stores the last error instead of a checkpoint. A backfill step without progress passes its error on.
- **Test:** `BatchSqlTest.blockedBatchShowsItsErrorAndCanBeCancelled`.
