# Slices as whole partitions

A table's slices used to share their indexes and a key-only fragment with an entry for every row. For narrow postings
those two were larger than the rows, so slicing saved nothing, and an old month could be removed only row by row.

## Unique keys across slices

The bank's key `(account_id, transfer_id)` lacks the slice column, so an insert must prove that no slice has its key.

| Option | Cost of an insert | Verdict |
|---|---|---|
| The leader locks the logical key and probes each slice's filter | A probe per slice on the leader's loop, which limits payday. All narrow slices of a key must stay in one group. | It needs the catalog at the leader, and changes the commit protocol. |
| Key ranges of closed slices in the catalog, and a sparse key directory | One claim, as in an unsliced table, and a condition for each slice whose ranges contain the key | Chosen |

The gateway decides from the catalog which slices can have a key, so the commit needs only `requireAbsent`, and slices can lie
in any group. The ranges are measured by a query without locks. They need not be right: a row outside them gets a directory entry,
from the rewrite that closes the slice or from its writer. Keys that do not grow with time, such as random UUIDs, are in the ranges of every
closed slice, and each insert then probes them all.

A closed slice stores no index that only orders a parent's rows by time. Its reader sorts the parent's rows of that month instead.

The allocator treats the narrow slices of a parent's rows as one unit, since a tail spans them all. So head office cannot get a copy of the last month alone. It samples a tail as one access: with one per slice, a history of five years would have looked like bulk work.

## Partitions

A partition has no descriptor. It is a named range in its table's layout, and a statement on it runs on the table with a
condition. So plans, placement and rewrites needed no change. `DETACH` hands the key spaces to a new descriptor. `ATTACH` copies,
because the other table's columns and clustering path can differ.

## Measured

One node on four cores of a shared machine, at 353f230b plus the fix below (the removals at 895fc126), with 75,000 accounts and 5 million postings in 24 months:

    bin/muro bench steady --dir D --profile small --ids scattered --customers 30000 --accounts 75000 \
      --history-rows 5000000 --document-bytes 0 --no-audits --rate 3000

The latencies are from three alternating runs of 10 s on warm nodes. The other figures are from one run.

| | `slicing` off | On |
|---|---|---|
| Home read p99 | 1.6, 1.3, 1.5 ms | 1.4, 1.4, 1.4 ms |
| Home transfer p99 | 5.3, 3.1, 6.3 ms | 3.3, 3.9, 3.6 ms |
| CPU per operation | 182, 133, 169 µs | 162, 153, 169 µs |
| Postings and their index | 334 MB | 74 MB |
| Load | 19 s | 26 s |
| Missed in the first 10 s after the load | 0 | 3,874 |
| `DELETE` of a month | 12.6 s; 6 of 8 concurrent inserts timed out | 3.4 s; 0 of 63 |
| `drop_slices` of one month, and of six | | 31 ms, 25 ms |

The first closing pass suspended the table's tails, like every rewrite. The reads overloaded the node, and nearly all operations missed for 26 s. A rewrite that keeps the
bounds now keeps the tails, and the merge of empty months is a rewrite of its own. The pass then took 4.3 s.

## Loads without a directory

With slicing on, dfad5e29 missed 41 to 47% on `deep`, and loaded in 906 s instead of 700. A load wrote a directory entry per row, and the closing rewrite then read every row to prove that it needed none.
A step of that pass read 16,384 rows from each of 24 slices in turn, without a deadline, and timed out for ever. A step now reads that many rows in all, in one round. But a load needs no such pass:

| Option for a loaded row | Cost | Verdict |
|---|---|---|
| A directory entry | A second key on three copies, and a scan of the table at the closing | Remains for keys that do not follow the time |
| No entry, and a probe of all months | 24 lookups per row, or a scan of the batch's key range in each month. A load by month would read each row 12 times. | Not built |
| A forwarding entry in the slice that covers the key | No check beside the claim, but every scan, tail and segment would have to skip such entries | Not built |
| **Each month's key range is predicted from the load's first rows** | The claim is the row itself, and the directory must lack its key | Chosen |

The prediction sorts the first batch by time and by an integer key column, and pairs them by rank. It interpolates at each month's start, and extrapolates for a load by month. A row outside its range gets an entry, as before.
The benchmark's identifiers are linear in time, so it gets none. Serial numbers that arrive by month will drift out of their extrapolated ranges, and then cost what they did.

One scan could prove a batch's keys absent from the directory, but its span lock would make parallel loads of unsorted rows conflict. So they are conditions of the commit, which the leader checks with one seek per run.

If both halves of the first batch have the same months, the load is not ordered by time, and the empty months up to the present become one slice at once. Their later merge had come 37 s after a load, among the tellers.

The same node and rows as above, on a shared machine, one run each with a profiler attached:

| Step | Rows/s | Sessions; node loop, µs per row |
|---|---|---|
| Predicted ranges in 50 slices, with a lookup per directory key | 136,000 | 6.3; 2.5 |
| 28 slices, a binary search for a row's slice, probes of overlapping slices only, and a seek per run of directory keys | 364,000 | 3.5; 1.5 |

## At the real size

`deep` with f80399b4, loaded by account, in one run on a shared machine at a load average of 50. Every answer was right.

| | Unsliced, 782d3b42 | Sliced |
|---|---|---|
| Load | 696 s | 544 s, and 21 µs of CPU per row over three copies |
| Stores; column blocks | 28 GB; 9 GB | 7 GB; 0.2 GB |
| Missed on payday; moves and rewrites during it | 0 | 0; none |
| Audits answered in 72 s, without trial balances | 0 | 19: a month's in 1.0 to 1.4 s, a year's in 3.6 s, the whole history's in 11.6 s |

The tellers' p99 of that run says little, since the load generator itself lagged by 13 ms. The run showed three faults of the planner over slices:

| Observation | Cause | After the change, on 5 million rows |
|---|---|---|
| It estimated 27 million rows for 146 million. | The sampled spans are small in each slice, and small spans were measured uncompressed. A collection also used a size from before the tables that it had read first. | 5.00 million instead of 1.45 |
| A scan of all months took 270 ns a row. | It merged its slices by a storage key that the next operator discarded. | 27 ns |
| It preferred 6,125 lookups, which took 1.1 s, to a scan of 0.15 s. | A lookup was priced as one seek, and makes one per slice. | It scans. |

## The first load on 41 sites

With 9e4a611e, three sites reached the history while the others still loaded accounts. Their first loads started no rewrite, for a reason that was logged only at the debug level, and loaded 8.6 million rows unsliced.
The rewrite began 36 s later, had to move those rows, and kept all 164 loads waiting for 275 s. A load could not tell a slow start of that rewrite from an open migration, and gave up after 3 s or after one transient error.
Now one load decides under a lock of the table, the others wait for it, and transient errors are retried and logged. That ran on seven local sites, but not on 41.

## Converting an existing table

The first rewrite gives the present month a slice. The rest is then closed and sealed in place, which frees its index and most of its bytes. Only then do further rewrites cut months off its newest end, a tenth of the table each.
One rewrite for all months would store every document twice, and one per month would scan the remaining narrow rows 24 times. During these rewrites today's inserts keep their deferred claims, since both forms store them alike.

One idle node converted c18afc5e's 5 million postings after `--finalize`, at a load average of 40 to 90. The count and sums were the same afterwards.

| Step | Time | The store, MB |
|---|---|---|
| The present month's slice | 62 s | From 310 to 341 |
| Sealing and closing the rest | 35 s | 78 |
| Cutting all 24 months in one rewrite, as a first version did below 256 MiB | About 4 minutes, of which 78 s copied and the rest deleted | Up to 882 |

A moved row costs eleven times its sealed size until its copy is sealed and its deleted version is collected. So a cut now moves a tenth of the sealed table at any size, and a twentieth if it has documents.

A second run with that rule cut one to three months in 25 to 65 s each. I stopped it after ten cuts and 9 minutes, with about a third of the months left; the benchmark's checks, audits included, passed in that state.
During the first cut, tellers at 3,000 operations/s missed nothing, with a p99 of 5.5 ms for reads and 29 ms for transfers. **The target of a tenth more disk was missed:** the store of 312 MB reached 489 MB while the old slice was
first sealed, and up to 363 MB during the cuts. With b965b9ab4 and 15 million postings, sampled every 2 s on two cores of a shared machine, a store of 919 MB peaked at 1,092 MB, or 1.19 times.
That excess of 173 MB is about the same. The store fell to 199 MB, and reached 532 MB during the first cut, after which I stopped.

With the default layout, 0 of 38 inserts timed out while a `DELETE` removed the oldest month of 3 million postings, and 0 of 33 with b965b9ab4.
On one idle node with 24.4 million postings, `drop_slices` of a month took 479 ms after a restart, and that of the next 57 ms.

## Not done

- Every pass of a cut locks, decodes and checksums the whole remaining slice, though it moves a tenth of it. Choosing the rows at a snapshot would save most of that.
- `drop_slices` and other changes wait for a cut that has begun to delete.
- Keys that are not integers, such as time-ordered UUIDs, get no prediction, so their load writes directory entries and needs the closing pass.
- A load costs 21 µs per row over three copies, against a target of 10. The log has about five times the bytes of the sealed rows, and each copy encodes its segments again. The gateway could encode them once, for the log too.
- A table without the form of a history keeps the documents of its `INSERT`s with the narrow columns, until the allocator cuts them off.
