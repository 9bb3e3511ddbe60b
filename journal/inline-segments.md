# Inline segments

## Problem

A loaded posting of a past month was inserted into a memtable, flushed, compacted, read again and only then encoded into its [segment](column-segments.md).
Three copies of 6 million postings wrote 7.0 GB for 0.24 GB of segments.

All figures are from a shared virtual machine at a load average of 40 to 60. Unless stated, each is from one run.

## Decision

The store's writer encodes each *run* of a commit, its consecutive puts in an empty range, as a complete small segment. That segment's bytes lie on the heap, and **in the record of its extent in RocksDB**.
The sealer later copies its blocks into a file without decoding them. A commit of 5,000 postings in 24 months thus gives RocksDB 24 keys.

Only the last option was built.

| Option | Verdict |
|---|---|
| Let the write-behind buffer gather 64 MB, and write its runs as files | Every flush drains the buffer, and a read searches all its batches. Parallel connections commit out of order, so each cut leaves holes in the files. |
| Append each run to a growing file | It writes a row once less. But each batch needs a sync of 24 files, or RocksDB's flush must wait for them, and its listener cannot fail a flush. |
| Keep runs unencoded until their seal | Three times the memory, so files of a third of the size. |
| Inline segments | The record is part of the commit's batch, so a crash needs no new rule. Overlays, deletion markers, cuts and views treat them like any extent. |

| Question | Answer |
|---|---|
| When is a file written? | When a chain of runs fills one, or the inline segments take three quarters of their memory: then the largest chain goes. The newest runs of a range are left, since a slower connection can still fill their gaps. |
| What if the sealer falls behind? | Runs take the memtable again, and are sealed by the earlier path. The same holds while open views pin twice that memory. |
| What if a load pauses, and its range is sealed to the end? | A run may cut an extent where its segment has no entry. |
| How is a copied file verified? | An inline segment is decoded and compared with its input when it is built. The content checksum became a sum, so that a file's follows from its parts. |

The set of extents now changes with each commit, and has up to 25,000 members. A change therefore copies references, and touches only the changed extents.
A lookup of many keys used to start again after any change, which could have gone on for ever. It now repeats only the keys whose extent has changed.
