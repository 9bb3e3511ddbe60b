# Admitted queries get 53200 instead of waiting

- **Found by:** one failure of `MemoryLimitTest.concurrentRangeReadsWaitForMemory` on a loaded machine.
- **Symptom:** 7 of 100 scans got 53200. It recurred once in nine runs on a node with 400 MiB, with the queries' memory full.
  So did 54 of 80 concurrent `INSERT ... SELECT`s.
- **Cause:** Only a query's start could wait. Up to 25 scans were admitted with 4 MiB each, and their batches and pages then had to fit into the last quarter.
- **Fix:** Running queries and transactions wait too, without their CPU permit. Queries get the last eighth one at a time, or all would wait for each other.
  Received pages, which the windows bound, may stay unreserved for 5 s. What waiters occupy beyond their reservations is bounded.
  The root stage of a restarted query used a closed account, and so reserved nothing; it now gets a new one.
- **Cost:** While idle clients fill the memory, a refusal takes 5 s, and the statement keeps its locks meanwhile.
- **Test:** `MemoryWaitTest`.
