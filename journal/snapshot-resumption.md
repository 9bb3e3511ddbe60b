# Resuming a snapshot

## Problem

A snapshot is a view in the sender's memory. A crash of either side restarted the copy, however many gigabytes had
arrived. The next sender may be another node, and its state is newer.

## Options

Only the last was built; the others fail by reasoning.

| Option | Obstacle |
|---|---|
| A RocksDB checkpoint at the sender | Useless if the sender stays down, and the log must be kept for the whole outage. |
| The rest from a newer view, then replay the log from the older index | Entries such as deltas are not idempotent. |
| Send the versions above the old snapshot's timestamp | Misses deletions that were collected meanwhile, and ties the transfer to the version format. |
| One hash per 8 MiB file | History is clustered by account, so under load every file changes. |
| Hashes of content-defined blocks of 1 KiB, as in rsync (chosen) | Both nodes read the staged range again. |

## Measured

`SnapshotResumptionTest` interrupts a copy of 3.0 MB after two thirds. Bytes in both directions, with all framing:

| Crash of | Bytes |
|---|---|
| The coordinator, which does not interrupt the stream | 3.20 MB |
| The sender | 3.29 MB |
| The receiver | 3.58 MB |

My first version of the test also counted the window that is sent to the dead receiver and repeated: 4.82 MB. That waste
is bounded by the window, not by the snapshot, and the test now leaves it out.

With RocksDB and sockets (`MigrationBenchmark -Dmuro.keyCount=2400000 -Dmuro.interruptSeconds=10`, one run on a shared
machine), two copies of 50 MB shared a link of 100 Mbit/s and 80 ms under writes, and changed their sender after 10 s.
Each took 55 MB, and both ended after 17.3 s. An echo on that link had a p99 of 86.7 ms, against 87.7 ms without moves.
No copy of 5 GB was run.

## The highest rate

The pacer's limit of 60 MB/s was 48% of a gigabit link, and its test measured against that limit instead of the link. At
100 MB/s the model used 58% of 1,000 Mbit/s at 80 ms over 30 s, since the ramp takes 11 s. At 110 MB/s it passes 60%.
