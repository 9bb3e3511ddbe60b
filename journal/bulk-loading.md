# Loading with COPY

## Problem

`muro bench` loaded 13,000 to 37,000 rows/s. The target is 200,000 narrow rows/s with three copies. **It was missed.**

All figures are single runs on 22 cores with a load average of 43 to 76, so wall times say little and CPU times are
inflated. The cluster has three sites with one 400 MB node each, and links of 37 to 69 ms. The load is `muro bench steady
--customers 200000 --accounts 500000 --history-rows 1500000 --document-bytes 100 --ids scattered`.

A profile of the first 1.3 million rows showed 52 s on the leader's loop:

| Work | Seconds |
|---|---|
| One lookup per unique key, with a search of the unapplied entries and of the commit's own writes | 15.6 |
| Apply, of which 4.2 s read a key before writing it | 12.3 |
| Foreign-key reads, in random order | 7.9 |
| Building and testing a lock per key | 3.9 |

## Changes

They were measured together, so the gain of each is known only from its line in the profile.

| Change | Before, 1.3 million rows | After, 2.2 million rows |
|---|---|---|
| One seek proves a run of keys absent; point lookups bypass the row cache | 15.6 s | 3.5 s |
| Replicas write keys that the leader found absent without a read | 5.8 s before the store's write | 1.6 s |
| One covering span is tested instead of a lock per key, if it is free | 3.9 s | under 0.5 s |
| Writes stay packed; the loader sorts by region, customer and account | Foreign-key reads 7.9 s | 7.1 s |
| Leader's loop per row | 39 µs | 14 µs, including the gateway's share |
| Follower's loop per row | 13 µs | 6 µs |

| Run | Accounts/s | Transactions/s | All, s | Gateway's GC threads, s |
|---|---|---|---|---|
| Before, 8 connections, leader in another site | 14,300 | 25,700 | 107 | 14 after 1.3 million rows |
| After, 8 connections, leader at the gateway | 16,900 | 37,900 | 79 | 20 |
| After, 16 connections, with write-behind, leader mostly in another site | 15,700 | 31,200 | 94 | 41 |

More connections were a wrong guess: each holds its rows as objects until its commit, and the collector copies them.

## Roofline and what is left

A transaction row is about 270 bytes in the log, so a 400 Mbit/s link carries 185,000 rows/s. The loop's 14 µs allow
70,000 rows/s on this busy machine. It spends 6.2 s in RocksDB's write and the row cache, and 7.1 s in foreign-key reads.
The gateway needs 10 µs per row to parse and encode, and as much again for garbage collection.

Ingesting files was [tried later](loading-sorted-files.md). Not tried: spreading a load over groups, foreign-key checks off the loop, and an idle machine.

## On two pinned cores

One node is gateway and leader, with the allocator paused. It loads 3 million history rows with 100-byte documents over eight
connections, on a virtual machine. One run each: aa2b1cf loaded 56,000 rows/s, and the build with these changes 68,000.

The shares before are from an unpinned node with G1, so they compare only roughly.

| Change | Share of the node before, after |
|---|---|
| Large batches pass through the write-behind buffer | RocksDB's write on the loop 5.3%, the copy into the buffer 1.9% |
| A session refills its read-ahead buffer itself, instead of waking the session loop for every 4 KiB | Session loop 7.5%, under 1% |
| Timestamps in the canonical form skip the regular expression | Parsing of values 5.4%, 2.0% |
| [Fewer compactions](transfer-cost.md#rocksdb) | 14.7%, 11.8% |

The profile is now flat: the gateway takes 24%, the loop 22%, the collector 16% and RocksDB's threads 22%. Only ingesting
files would change the rate by a multiple.

With the allocator running on seven sites, the `small` profile loads through one site in 122 s, against 127 s for aa2b1cf in the
same minutes. Accounts load at about half the rate. Blaming the spreading of groups to other sites was a wrong guess:
without it, on a busier machine, the load took 164 s against 158 s, with 7,300 accounts/s against 12,200. The remaining suspects
are the prepares that splits make necessary, and the spacing of large commits. Neither was timed by itself.

## Why one site's load had become slow

A trace of every large call showed a leader's loop that was 24% busy, while commits waited 400 to 900 ms. `small` with 1 million history rows,
7 × 2 nodes on one eight-core virtual machine; the first and last lines were run alternately.

| Version | Load, s |
|---|---|
| aa2b1cf | 36, 36, 34 |
| After each large commit the loop idles twice its time, and each split or move pauses the whole node until 1.5 s after its end | 64, 56 |
| It idles half that time; only the changing group pauses; no group moves while it is written | 48 |
| A single loader's group is split only at 256 MiB; packed locks; batched lookups | 38, 41, 40 |

On two pinned cores, with 3 million accounts:

| Change | Gain by itself |
|---|---|
| RocksDB's `MultiGet` for the absence of scattered index keys, which took 10 µs each | From 40,000 to 54,000 accounts/s; at the end from 54,000 to 79,000 |
| A prepare's sorted writes serve as its locks, instead of three objects per key | Not timed. Adding and removing those objects was 8% of the loop. |

History rows loaded at 140,000/s while their leader was in the loader's site, and at about 60,000/s at some other sites. So a group leaves
only once it is large and no longer written.

**Two of these changes broke the load from 41 sites:** it took 330 s instead of 121. Without the node-wide pause, the first leader moved 40 groups
while it admitted their commits, and lost its leases. And each unsorted read lock was searched for in each of 41 packed prepares, which took 28% of the loop.
The pause is back for splits and for more than four moves, and a request's locks are sorted once. The global indexes had also been cut for the
four sites that reached them first. With 33 loaders on one saturated machine, a series of splits then took 3 to 8 s instead of up to 25 s, and no step was retried.
