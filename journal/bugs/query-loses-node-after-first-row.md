# A distributed join got 40001 if it lost a node after its first row

- **Found by:** reading the documents.
- **Cause:** A join's rows come in no fixed order, and nothing recorded which of the lost node's were sent.
- **Fix:** The gateway logs a 128-bit digest of each sent row. Another attempt at the same timestamp holds back its other rows until it has
  produced all of those, as a prefix if the plan sorts. The client then has exactly that attempt's result. Skipping rows while streaming was
  rejected: with `LIMIT` or `random()`, a client that stops reading early would keep a mix of two results.
- **Cost:** One SHA-256 and 16 bytes of spill space per row of a distributed query's result; not measured. A resumption needs 80 bytes of memory per
  sent row, or [spill space for the whole result](resumed-query-lacks-memory.md).
- **Varying results:** With volatile functions, float sums, ties in `ORDER BY` or `LIMIT`, a second attempt can lack the sent rows. Such a query
  now ignores a failure once the gateway has all rows: in a sort, an aggregation, or up to 8 MiB that it reads ahead.
- **Larger varying results:** Spilling them whole worked, but a tester's export of 610 MB then filled the gateway's disk, so that was undone.
  Such a query now discards what it has read ahead, and runs again with all tasks at the gateway, whose reads are repeated at another copy.
  It costs the first attempt, and the other nodes' cores and local reads. If the gateway lacks memory or spill space before the first row, the query streams
  from all nodes as before, since a certain error would be worse than a possible one.
- **Random columns:** A column such as `random()` or `gen_random_uuid()`, which reads no other column and neither selects nor orders rows, is left out of the digests, so such a query resumes in that case too.
  `random() + x` stays in them: without it, rows that differ only in `x` would be taken for each other.
- **Still open:** The loss of a node in that last case, if the set of rows or other values vary. The sent rows can then be neither stored nor reproduced. `aRandomSampleOutlastsTheLossOfANodeWithoutSpillSpace` is the expected failure.
- **Test:** `OutputLogTest`, `DistributedJoinTest.joinSurvivesANodeThatDiesAfterTheFirstRow` and `ExecutionTest`.
