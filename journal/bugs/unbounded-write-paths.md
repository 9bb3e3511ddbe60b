# Three writes exhausted the heap

**Found by** the testers of storage and of stress.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A small `INSERT` of existing keys ended a leader and its successor. | `InsertCheck` loaded the stored values in ever larger batches. | Batches have eight keys, and the check stops at the first present key. | `InsertCheckTest` |
| Inserts of wide rows ended a node that had a column block of the table. | A block's patch was bounded by keys only. | Beyond 2 MiB the block is dropped, and the next scan rebuilds it. | `BlockScanTest` |
| A change of one parent key with 400,000 descendants ended its gateway. | All descendants were read into one list, also for shadows. | They move one page at a time. | `MovedDescendantsTest` |

**Cost.** Smaller lookup batches for scattered bulk inserts, and rounds per page in place of per table for a moved subtree. Neither was timed.
