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
