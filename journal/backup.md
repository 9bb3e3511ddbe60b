# Backups read versions at followers, and add nothing to the log

**Problem.** A wrong `DELETE` could not be undone. A restore needs a snapshot and every later version, although groups split, merge and move, and versions live for 60 s.

| Decision | Rejected | Chosen |
|---|---|---|
| Finding changes | Archiving the Raft log: it has prepares and deltas, and needs each group's history of splits. An archiver in each group's state machine: it adds replicated state to every split and merge. | A round exports all versions between two timestamps, by span. A follower remembers the changed keys of the spans that it exported last. That is only an index: without it, the same round scans. |
| Incremental snapshots | Versions since the last snapshot: their tombstones are long collected, so deletions would be missed. | Files end at keys that a hash selects, and are named by content. Every snapshot is complete, and expiry is mark and sweep. |
| Keeping versions | A replicated threshold per group | The job's owner keeps a snapshot open. Each export proves afterwards that the threshold had not passed; otherwise the job takes a new snapshot. |
| Dropped tables | Reading with the snapshot's schema version: every rewrite would restart the backup. | Clearing is not versioned, so a key in the system group postpones it until the archive has passed the drop. |
| Restoring | Installing the catalog first: clients and rewrites would see partial tables. | Ordinary commits, with the catalog last. A fence between stages rejects the delayed writes of an earlier stage or owner. |

One table is restored as rows, not keys. Rewriting key prefixes would be faster, but a table's keys embed its parents' keys, and the copy has no foreign keys. `ArchivedState` extracts the
table's spans to a local store in one pass, and the ordinary `TableReader` reads that. Merging files per key range instead would reread every round for each range.

A restore does not use the file transfer of moves: its files are compressed, encrypted and independent of the store's format, and must fit a cluster of another shape.

## Two losses that a review found

| Bug | Why the tests passed | Fix |
|---|---|---|
| A round took its changed keys before its view opened. The view waits until the follower has applied the round's last commits, so those keys were in no round. | `BackupRestoreTest` rewrites the same few rows and deletes what it inserts, so later rounds repaired each gap. | The keys that were written meanwhile count too (`ChangeTrackerTest`). |
| A batch's chunks were stored under its first job's identifier. A restored cluster counts jobs from the start, so a new batch overwrote or applied the chunks of an unfinished one. | No test combined the two features. | The prefix is a hash of the batch's name. |

## What a ledger under faults found

A client-side record of transfers, loads and batches was compared with restores, after kills, pauses, partitions, moves and rewrites on three nodes.

| Finding | Cause |
|---|---|
| A restore lacked 2 acknowledged transfers of 461. | The first bug above |
| Four of five minutes could not be restored, because the job twice began a new snapshot. | The owner's snapshot pinned its versions only from its first read, and it never read. So any round or snapshot that took over the 60 s of retention failed. `openSnapshotAt` now pins at once (`OpenSnapshotTest`). |
| With that fix, the same faults left one gap, after a pause had changed the job's owner. | A node's newer pin replaced its older one at once, while the new owner needs 10 to 20 s to announce its own. Each pin now lasts its 40 s. |

## Restores of a payday

Four sites ran payday at 500 operations/s, beside clients that recorded their own transfers and counted payday's postings. A continuous backup covered 169 s. Meanwhile three nodes were
killed in turn, each during a forced move and a rewrite or index build, the first during the snapshot. Twenty random times were restored into clusters of four other shapes. Each had every recorded transfer that was
acknowledged before that time and none that was sent after it. All balances agreed with their postings, and the number of postings lay between the counts before and after.

At the peak of `region`, one of three runs with a backup stalled for a second, in the 5 s in which its snapshot ended. The cause is not known. Two suspects are untested: the first round exports
all keys that changed during the snapshot without pacing, and backup tasks run at ordinary thread priority.

## Where a restore's time goes

One node restored 2 GB of wide rows in 51 CPU seconds: compaction 11, the JIT compiler 9, the node loop 8, flushes 5.

| Tried | Result |
|---|---|
| Importing files in key order instead of digest order | 55 s, of which compaction took 14. Not kept. |
| Warming AES-GCM with small messages | From 300 to 700 MB/s in a microbenchmark, which would save 4 s. Not kept. |
| For one table: the optimizing compiler in the command, and `COPY` text written in runs | From 157 to 49 s together |
| Two files at a time for each leader | No gain on one core, which was never idle: 112 and 113 s for 5.1 GB. Kept, since one slow file no longer holds up every leader; not measured on more cores. |
| [Ingested runs](loading-sorted-files.md), with commits of 1 MiB | 225 s, of which compaction took 84. The store now leaves runs that small to its memtables. |
| The same with commits of 4 MiB | 95 s, of which compaction took 3 and the compilers 20. |
