# A cancelled batch kept its locks, and committed later

- **Found by:** the tester of loads.
- **Symptom:** after `cancel_job`, a chunk that ran for 30 s kept its row locks, and committed while the job was `cancelled`. A `run_batch` directly after the cancellation failed with 57014.
- **Cause:** a chunk's commit did not require the job's fence, and nothing cancelled its statement. `startJob` returned a job that was reverting.
- **Fix:** a worker reads the job's current fence before each step, and requires it in each commit, as do the writes and deletions of stored chunks. While a chunk runs, the worker
  reads the fence every 0.5 s, and cancels the step's chunks once it has gone. `startJob` waits for the end of a reverting job. Sending the fence in the request would have needed a
  new message, and would have kept a successor from joining a running step.
- **Tests:** `BatchSqlTest.cancellationEndsARunningChunkAndTheNextCallResumes` and `FormerOwnerTest.cancelledBatchCommitsNoFurtherChunk`.
- **Cost:** the system group takes part in each chunk's commit, so a batch waits while that group has no majority. A change of the job's owner restarts the running chunks.
