# A query got 53200 if it lost a node after millions of rows

- **Found by:** a reviewer of the fixes. The last release has it too.
- **Symptom:** An export of 9 million joined rows failed if another node was killed after 4 million, at a heap of 400 MB.
- **Cause:** The next attempt loaded the digests of all sent rows into one hash table.
- **Fix:** If that would take over half of a task's share, the digests and the attempt's rows are partitioned on disk by their digests, and matched one partition at a time.
- **Cost:** Such a resumption computes and spills the whole result before its next row.
- **Test:** `OutputLogTest.skipsMoreRowsThanMemoryHasDigestsFor`. `ExecutionTest.suspendedQueriesReleaseTheMemoryOfOtherNodesAndResume` has its 48 MB again.
