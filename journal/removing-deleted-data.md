# Removing deleted data from the store

**Problem.** A short overwritten or dropped value stayed in its row as a patch until the row's next write. And RocksDB compacts only as
data arrives: 134 s after a `DROP TABLE`, idle stores still held 4.7 GB for 0.1 GB of rows.

Only the chosen options were built, and their cost to tellers is not measured.

| Option | Verdict |
|---|---|
| A history entry that marks each patch | Restores the second write per update that patches avoid. |
| A list of patched keys in memory | Lost by restarts and snapshots, so it needs a sweep too. |
| A paced sweep of the newest versions | Chosen. It reads 1.3 MB/s, also of tables without patches. |
| `deleteFilesInRanges` for a cleared range | Reads nothing, but ignores open views and later writes to the range. |
| `compactRange` for a cleared range, and for the whole store at intervals that grow with its size | Chosen. It cannot change any read, but it reads the deleted files. |

**Open.** A quiet node's Raft log keeps old values, since a segment closes only when it is full.

## Scans over deleted rows

**Problem.** After 290,000 deletions, taking the head of a queue took 260 to 540 ms, since the scan stepped over each tombstone. Garbage collection then turned them into RocksDB's deletion markers,
which one seek skips without any bound, on the node loop. Updates of another table took 24 to 37 ms instead of 0.6.

| Option | Verdict |
|---|---|
| Compact files with many deletions | Not built. It does nothing for the first 60 s, and the deletions of old versions would trigger it all the time. |
| Collect adjacent tombstones as one range deletion | Not built. Caches, mirrors and column blocks treat a range deletion as a replaced span. |
| Remember the ranges in which scans found only deleted rows | Chosen. A put shortens its range, and a deletion leaves it, so it also covers the later markers. Markers alone are recognized by two slow seeks at one key. |
| Limit the markers that a non-blocking seek may skip | Chosen too. At 4,096, the read moves to the pool. |

The first version served only locking scans of the store itself. That ended the stall: beside a consumer, the other table's median stayed under 8 ms for six minutes on a busy machine.
But taking a message still cost 90 ms, because `SKIP LOCKED` first reads its candidates at a snapshot, from a view on another thread. Such a scan now gets the ranges as they were when its view was opened.
To add its own, it needs the puts that have arrived since, so the store records those for the last range in which a scan was cut short. 200 messages then took under 5 s; the exact time was not measured.

A scan skips only ranges that lie wholly within its span. Otherwise it would report the timestamp of a deletion outside that span, and a validation could fail again and again.
So adjacent ranges merge only at similar sizes, which keeps the newest ones small.
