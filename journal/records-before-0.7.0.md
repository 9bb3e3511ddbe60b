# Clients' records during the redesign of reads, writes and slices

A tester who wrote none of the code recorded what clients sent and received while nodes failed, and checked each record against the [promises](../docs/reference/guarantees.md).
No record shows a lost row or a wrong answer. The checkers reported all 27 anomalies that were planted in the last record.

## Under faults

Each run had five nodes in four sites, on four saturated cores. The faults were kill, stop, pause, partition, wipe, an old disk, an old majority and a kill of all nodes.

| Commit | History table | Calls | Faults |
|---|---|---|---|
| 0297e0a9 | Plain, then sliced | 91,199 | 8 |
| aeca9c47 | Sliced | 66,015 | 6 |
| bf1761d9 | Closed slices | 74,285 | 8 |
| 28a48d26 | Partitioned | 39,692 | 7 |
| dda37099 | Closed slices | 79,448 | 8 |
| 6e51b664 | Plain, with an `INCLUDE` index | 127,729 | 9 |
| 6e51b664 | Closed slices | 176,574 | 14 |

**Some refusals came later than the promised 5 s:** 9 of 2,021 on dda37099, and 6 of 2,842 in the last record. Two of them were calls of `drop_slices` during the loss of a majority, after 28 and 50 s.
There is no cause or reproduction yet. In 88 simulated cases, `drop_slices` ended at most 3.9 s after the loss, in whichever step it was (`SliceRemovalOutageTest` keeps five).
It also waits for any rewrite of its table, so those two calls may have begun long before the loss.

A rolling upgrade from c18afc5e, back, forward again and finalized, held under load with 4db27e32, dfad5e29 and 9e82c4a5. So did the upgrade from 0c2ac4b6 after a kill of all nodes, with c3d81295 and df142fe3, and the restores of their backups.

Not covered: clock faults, one-way partitions, power losses, S3, and slicing at the first load under faults. The sliced records used tails only lightly.

## Defects of the new features

The records found none of these. They came from comparing statements with PostgreSQL, and from using the features as an operator would.

| Defect | Outcome |
|---|---|
| `drop_slices` ignored `search_path`, and deleted the rows of a table in another schema. | Fixed in 895fc126 |
| `DELETE FROM ONLY` and `TRUNCATE ONLY` emptied a partitioned table. | 0A000 since eabf4a88 |
| A plan that statements with literals shared stored `'3'` as zero in an `interval day` column. A literal is parsed with its column's modifier, a parameter without. | Fixed in 618c00b7 |
| One `UPDATE` let the allocator merge the slices that an operator had set. | Fixed in 7df858b2 |
| `ATTACH PARTITION` reordered columns, and dropped an owned sequence. | 0A000 since eabf4a88 |
| Triggers on partitions fire differently from PostgreSQL's. | Fixed |
| A NULL key that is inserted into a partition gets 23514 instead of 23502, and `drop_slices` calls a partition a view. | The first is fixed |
