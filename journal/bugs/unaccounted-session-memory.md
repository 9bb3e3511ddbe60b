# One session could exhaust the heap of its node

- **Found by:** the tester of resource limits.
- **Symptom:** A node with a heap of 400 MiB exited with `OutOfMemoryError` in each case below.
- **Cause:** Each case allocated memory that neither the ledger nor the heap guard counted.
- **Fix:** See the table. After a refusal, the guard also refused all other large allocations for 1 s, which hid later cases from the
  reproduction. It now waits for a new collection before it refuses.
- **Cost:** Padding counts toward the 48 MiB of a computed row. Savepoints whose replaced rows exceed a third of the heap get 53200.
  A refusal can take 1 s longer.
- **Test:** `ExpandingValueTest`, `SavepointMemoryTest`, `LargePlanCacheTest`.

| Trigger | Fix |
|---|---|
| A row of 200 `char(10000000)` values | `Values.estimateHeapBytes` counts the padding. |
| A result row that repeats one large value | A row beyond the session's reservation passes the heap guard. |
| An array with 2,000 references to a string of 1 MB | Each encoding (text, binary, row, key, JSON) first checks the expanded size. |
| `jsonb` with 8 million numbers, and functions that build arrays | The guard is checked while the tree or list grows. |
| `split_part` of 8 million fields; `upper` or `translate` of a long text | They keep no object or integer for each field or character. |
| Thousands of savepoints, each with an update of a wide row | The transaction reserves the writes that `UndoLog` retains. |
| Hundreds of distinct queries of a large view | The binder estimates each plan, and the statement and routine caches bound the sum. |

With a heap of 1,638 MiB and ZGC, no node ended in these cases, with savepoint rows and views four times as large. Nor did one
with 12 sessions at once in 13 kinds of large value or lookup. A cancellation came late there while the planner printed padded literals, so that now checks for one.
