# A scan returns a row's old value after its update has committed

- **Found by:** one failure of `BatchSqlTest.outlivesItsClientAndALockWait` on saturated cores. 0c2ac4b6 has the same code.
- **Symptom:** After `muro.run_batch` had returned, `SELECT DISTINCT balance` gave the old and the new balance. The batch was complete. Any write to a table with
  [column blocks](../../docs/internals/execution.md#column-blocks) could be missed, and the node's later scans repeated the old value until the row was written again or the block was rebuilt.
- **Cause:** `ChangeLog.recordWrite` read the sequence and queued the change in two steps. If the node loop was preempted between them, the background refresh took a higher
  sequence and built its patch without that change. `BlockIndex.installBlock` then dequeued the change and forgot it, because its sequence was below the view's.
  The patches of scans were safe, since the node loop opens their views.
- **Fix:** The sequence and the queue change in one compare-and-set. The other store listeners, `ChangeTracker` and `HintDirectory`, do not use this sequence.
- **Cost:** One more small allocation per write to a table with blocks; not measured.
- **Test:** `ChangeLogTest`. It needs a thread switch between the two steps: without the fix, 19 of 20 repetitions failed, and it runs four.

The test's scenario ran on four nodes in one process, on two cores. Delays of 0.4 ms between the two steps and of 5 ms after the refresh's lookup stood for preemption.

| Build | Batches | Wrong results |
|---|---|---|
| Without the fix or the delays | 523 | 0 |
| Without the fix, with the delays | 57 | 13 |
| With the fix and the delays | 241 | 0 |

In all 13, the job had succeeded. A second scan found one to three old rows in 12 of them and none in the last; a lost chunk would leave at least 200.
The original failure recorded no row count, so only its result links it to this cause.
