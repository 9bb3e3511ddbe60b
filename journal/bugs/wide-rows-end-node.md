# Three kinds of statements on wide rows ended a node

Found by the testers of clients and of limits. Each ended with `OutOfMemoryError`.

| Statement | Cause | Fix | Test |
|---|---|---|---|
| A join of 4,200 documents of 100 kB with their owners | A lookup join collected 4,096 probe rows of any size. | It stops at 2 MiB. | `StatementSpillTest.lookupJoinCollectsFewWideProbeRows` |
| `ON CONFLICT` with 1,000 stored rows of 450 kB | Since [rounds shrink](rows-exceed-reservation.md), their limit no longer bounds what a caller keeps of many rounds. | Rounds of wide rows check the heap, so it gets 53200. | `MemoryLimitTest.duplicateKeysRetainNoStoredRows` |
| 400 columns that share one value of 3.2 MB | A spill encoded the row without a reservation. `RETURNING` and windows got this when they began to spill. | Pages are reserved first, and a growing encoder checks the heap. | `MemoryLimitTest.columnsThatShareAValueAreNotSpilledBeyondTheHeap` |

A join of wide rows makes more round trips.
