# Plain readers took locks, and got 40001

- **Found by:** the tester who checked recorded histories.
- **Symptom:** After one conflict of a writer with the same first query, 10 of 10 readers got 40001 at their second `SELECT`.
  Their locks also delayed writers.
- **Cause:** A node [predicted](../plain-begin.md) from a query's history that a write would follow, and locked the rows. Such a lock
  could be lost.
- **Fix:** The prediction is removed; [nothing else keeps the
  promise](../plain-begin.md#why-the-exception-for-predicted-locks-stays). Plain queries before the first write always read a
  snapshot. The key-value layer keeps the other values of `ReadPolicy`, which the simulations' workloads use.
- **Cost:** The first query of every such transaction waits for a round to all leaders: 80 ms instead of 0.2 ms in
  `ReadPolicyTest`. Clients that read a row and then update it no longer queue, so all but one get 40001, as at PostgreSQL's
  serializable level. `FOR UPDATE` avoids both.
- **Test:** `PlainBeginTest.readerKeepsItsSnapshotAfterAWriterWithTheSameQueryFailed` and `openReaderBlocksNoWriterAndNeverFails`.
