# The CPU time of a transfer

## Problem

A home transfer took 830 µs over its three copies and a cross-region one 1,380 µs. The targets were 400 and 700 µs.

## Result of the first attempt

The [second attempt](#second-attempt) has the current figures.

**Both targets were missed.** An otherwise idle 32-core machine ran two clusters side by side, as described below. Three
alternating runs of 40 s (split: 8 s). CPU time is that of all threads of four nodes but the compilers, per transfer.

| | aa2b1cf, µs | Now, µs | aa2b1cf, p99 above the baseline in ms | Now |
|---|---|---|---|---|
| Home | 842, 770, 728 | 574, 549, 545 | 8.2, 7.1, 6.7 | 6.4, 6.2, 7.0 |
| Cross | 1,511, 1,459, 1,388 | 1,217, 1,109, 1,122 | 30.8, 12.7, 11.7 | 9.0, 9.4, 9.2 |
| Split | 1,907, 1,549, 1,593 | 1,169, 1,046, 1,088 | 10.6, 11.0, 26.5 | 8.4, 7.6, 6.8 |

"Now" includes the changes to the collector and the read path. A home transfer takes 4.3 wake-ups instead of 8.
On an overloaded host, with up to 12% steal time, the old build batches by itself and most of the gain disappears: three runs
gave 888–1,043 against 1,055–1,141 µs at home, and 1,562–1,693 against 1,697–1,737 µs across regions.

Each home run was followed by 8 s of 10,200 mixed operations/s at one node. There a transfer's p99 was 26 to 28 ms above its
baseline, against 12 to 29 ms for aa2b1cf. The followers' CPU time suggests a compaction in each of the new build's runs:
compactions are now rarer and longer. A run of 20 s without one, on another machine, gave 6.4 ms.

What remains of a home transfer, in a run of 90 s on a slower machine that took 704 µs:

| Part | µs | Cause |
|---|---|---|
| Three stores: memtable, flush, compaction, collection | 230 | Nine keys per copy, eight of them at scattered positions, and two later deletions |
| The leader's loop and log | 183 | One wake-up, two absence checks in RocksDB, and cache misses throughout a flat profile |
| The followers' loops and logs | 151 | A message and a sync per batch, and applying |
| The session | 98 | Six statements and one wake-up |

The target needs fewer stored keys. Old versions take about half of the stores' time; they could live in memory or in
files that expire whole. That changes the stored format and the snapshots, and was left to the second attempt.

## Method

Each change was timed on an 8-core virtual machine. A cluster has three sites, 20 and 24 ms from the first, with each node pinned to two cores. The bank has
215,000 accounts and 860,000 history rows with 200-byte documents. An open-loop client sends pipelined transfers between
uniformly drawn accounts: 2,400/s in one group (*home*), or 2,000/s to a group that is led by another site (*cross*) or by
the site's other node (*split*). CPU time comes from each thread's `schedstat`.

Other tenants of the host changed the cost of the same build by 45% within minutes, and one compaction doubles an 8 s run.
So each protocol change got a temporary switch, and one run alternated between the settings every 1.25 s. These tables give
the median of four windows, for the loops, the log thread and the store's writer of all nodes.

## Batching, each change by itself

| Setting | Home, µs | Wake-ups | TCP segments | p50, p99 in ms |
|---|---|---|---|---|
| All on, urgent appends every 2 ms | 553 | 3.7 | 4.1 | 22.6, 27.0 |
| The leader syncs at once | 625 | 5.8 | 4.1 | 22.8, 28.3 |
| Both followers are urgent | 579 | 4.5 | 5.0 | 22.6, 27.0 |
| The other follower every 4 ms instead of 8 | 551; that follower 75 instead of 60 | 4.0 | 4.3 | 22.5, 27.5 |
| Urgent appends every 1 ms | 591 | 4.9 | 5.2 | 21.7, 27.3 |
| Plus acknowledgements on the appends' connection | 540 | 3.7 | 3.7 | 22.6, 27.4 |

Two of the segments are the client's, and the link emulator doubles the others.

- **The urgent interval** is 1.5 ms. At 2 ms, `TellerRoundTripTest` found a commit 6 ms above its baseline.
- **The fastest quorum** is chosen by the time from an append to its acknowledgement, not by the round trip, which ignores a
  slow disk. That needed the pacing to move from `Outbox` to `Replicator`: a delay after the send time would have made
  the batched follower look slow for ever. The price is that a stall of the near follower costs up to 8 ms more than the
  other's round trip, until its acknowledgement is overdue. A quiet leader still sends to both at once.
- **Resolutions that ride along** gain nothing at 2,000 split transfers/s (945 against 941 µs), where the interval batches them
  anyway. At 600/s they cut the wake-ups from 20.3 to 17.2, and the near follower's loop and log from 730 to 620 µs.
- **Prewritten segments**, timed outside Muro on three machines: a sync takes 60–74 µs of CPU instead of 121–146, and 0.15–0.18 ms
  instead of 0.26–0.31. `O_DIRECT` saved only 6–12 µs more, and would need aligned writes.

## RocksDB

The first profile had a surprise: compaction was the largest item, at 50 to 120 µs per copy. These runs applied 800,000
transfers to a store alone, on a busy machine. µs per transfer:

| Memtable, level-0 files, base level | Compression | Writer | Compaction | Sum | Two absence checks |
|---|---|---|---|---|---|
| 16 MiB, 4, 128 MiB (before) | From level 1 | 34 | 70 | 104 | 13 |
| 64 MiB, 4, 1 GiB | From level 1 | 44 | 46 | 90 | 12 |
| 128 MiB, 4, 2 GiB | From level 1 | 54 | 27 | 80 | 12 |
| 64 MiB, 4, 512 MiB | Last level | 47 | 33 | 80 | 13 |
| 32 MiB, 8, 1 GiB | Last level | 37 | 41 | 78 | 14 |
| **32 MiB, 8, 512 MiB**, 730,000 transfers | Last level | 36 | 31 | 67 | 17 |
| 64 MiB, universal compaction | From level 1 | 45 | 20 | 66 | 14 |

A larger memtable returns a third of its gain as cache misses in the skip list, and a split waits for its flush. Universal
compaction can need twice the disk. Huge pages for `malloc` changed nothing (42.0 and 42.4 µs in the writer).

Compaction runs at idle priority and looks its blocks up in the block cache, so it can be preempted while it holds a shard's
mutex. The lock-free clock cache costs the same CPU (12.9 µs for the checks with either). In the seconds with a compaction at
the leader, a balance read's p99 was 130 ms with the LRU cache and 2 ms with the clock cache. That is one run each, with
five and six such seconds, and other seconds had outliers too, so it supports the argument without proving it. Idle priority for
`store-writer` gained nothing.

Version collection took 12.6 µs per transfer and copy, and 5.7 µs with a quarter of the passes. Its pause now grows with the
length of a pass.

## Stalls

A RocksDB write stall used to reach the node loop through the full write-behind buffer, and large batches were written on
the loop. Now every batch is buffered, and applying waits while the buffer is full. Commits then wait, but leases and reads go on.

A backlog is applied in turns of 0.3 ms. A fixed turn would starve applying on a busy loop, so a turn may last as long as
the pause before it. The next turn is a timer, because Netty runs queued tasks for 10 ms before it polls its sockets.
Neither change showed in the p99 of the mix above, which has no backlog.

## Tried and removed

| Idea | Result |
|---|---|
| Followers apply only every 8 ms | 553 against 555 µs. Their misses are in the data, not in the code. |
| Answers to resolutions wait up to 20 ms for a later packet | 945 against 915 µs and the same segments: they already leave with the votes of the same applied batch. |
| A busy connection flushes at most every 0.2 or 0.4 ms, and sessions do not wake a loop whose flush is due | Both nodes of a site at 5,000 mixed operations/s, half of them for the other: 620 and 626 µs against 636, and 7.6 and 7.3 segments against 7.7, for 0.05 to 0.1 ms more at p50. A loop that is busy enough to gain batches by itself. Measured on loopback only. |

## Not built

| Idea | Why not |
|---|---|
| One `WriteBatch` for several entries | It saves two of eleven buffered keys, which never reach RocksDB. The whole append to the buffer is below 1% of a node. |
| Followers that acknowledge straight to the coordinator | It adds packets, and it breaks the rule that reads rely on: no client knows of a prepare before its leader has applied it. Reads would have to wait for unapplied prepares too. |

## Second attempt

**Both targets were missed again, and a home transfer costs no less than before.** An idle 32-core machine ran three clusters
side by side, in three alternating runs of 45 s. 55a262c1 also has all other changes of that period.

| µs | b3ca7f2b | 55a262c1 | p99 in ms, b3ca7f2b | 55a262c1 |
|---|---|---|---|---|
| Home, baseline 20 ms | 631, 560, 611 | 662, 578, 615 | 25.5, 26.4, 26.1 | 26.8, 24.8, 24.5 |
| Cross, 40 ms | 1,109, 1,035, 1,070 | 1,051, 1,015, 1,025 | 48.2, 47.4, 48.0 | 50.0, 46.1, 48.0 |
| Split, 20 ms | 1,163, 1,095, 1,128 | 1,148, 1,076, 1,078 | 27.0, 26.9, 27.2 | 32.1, 25.1, 25.5 |

The third run by thread, summed over the nodes:

| µs | Home before | After | Cross before | After |
|---|---|---|---|---|
| Node loops | 255 | 246 | 595 | 571 |
| Session | 107 | 117 | 108 | 122 |
| Logs | 47 | 55 | 99 | 108 |
| Store writers | 54 | 42 | 84 | 56 |
| Flushes and compactions | 83 | 101 | 131 | about 117 |

The log's code did not change, and it got slower too. One cause is the new compiler option that forbids uncommon traps: with the
default limits a leader's loop took 6 to 8% less in four of four windows. The rest was not found.

### Each change by itself

On the virtual machines, one build's figures varied by 60% within minutes. *Paired* figures come from two leaders of one
site under equal loads, 1,800 transfers/s each, of which one ran the change. Two equal builds differ by up to 5% of their 300 µs.

| Change | Gain per transfer |
|---|---|
| [Old versions as patches](version-layout.md#old-versions-as-patches) | 4 to 16 µs per copy |
| [Resolutions without an answer](outcome-expiry.md) | 6 µs per follower's store |
| Batches in arrays, one timer for all calls, keys indexed on demand, appends without a future | 9 to 13 µs of a follower's loop for two groups; timed only together, in successive runs |
| No escrow for a key's only delta, and reused buffers | 0 to 3 µs, paired: within the noise |
| One Bloom filter per key space | 7 to 11 µs, paired. The absence checks fell from 16% to about 5% of a leader's loop. |
| A busy follower applies every 20 ms | About 10 µs per follower, with a switch in one run at 25 ms. 100 ms gained little more. |
| Codecs without shared call sites; segments sized by their predecessor; a leader's turns of 1 ms | Not timed by themselves |

### Tried without gain

| Idea | Result |
|---|---|
| Sessions hand their commits to the loop every 1.5 ms | Home 645 against 574 µs, cross 990 against 1,093, split equal. The timer costs the wake-up that it saves. |
| Urgent appends every 3 ms | 0, 90 and 64 µs less, for 1.5 ms more at the median. Not worth it while latency is the goal. |
| The other follower every 16 ms | 18 to 75 µs less, but a stall of the near follower would cost 8 ms more. |
| Flushing sockets after three generations of tasks | 325 and 295 against 333 and 293 µs, paired. |
| `AllocatePrefetchInstr=3`; the default inlining limits | Equal, paired. |
| Universal compaction; a level multiplier of 4; 64 MiB memtables; blob files | Compaction took 17 to 20, 23, 19 and 27 µs against 22, for 1.2 million transfers on a store alone. |

### What remains

I had guessed that the stores were a third of the cost and that old versions were half of that. Removing them gained less,
because compaction is dominated by the inserted rows. The profile of a loop is flat. Sending, receiving and waking up take
about 30% of it, and nothing else has more than 5%. A thread that has slept finds cold caches: halving the far follower's
batches saved about 0.4 ms for each batch removed. So the cost follows the number of times that a transfer changes threads,
four at home and seven or eight in two groups, and fewer of those cost latency.

### The tail

Both nodes of a site served 10,200 mixed operations/s each on an 8-core virtual machine, whose two followers shared two cores.
These are the ranges over eight windows of 5 s:

| Step at the leader | p50, ms | p99, ms |
|---|---|---|
| From the append to its send | 0.3–0.4 | 2.0–2.9 |
| From there to the first acknowledgement, less the round trip | 2.7–4.9 | 11–17 |
| Waiting for its own disk after that | 0 | 0 |
| From the commit to applying | 0.1 | 0.9–12 |

The client's p99 was 33 ms above the baseline, and that of the log 13 to 22 ms. So the tail is queueing for the processor at
the follower, the emulator and the sessions; it is neither the pacing nor the leader's delayed sync. Seconds with a compaction
were not separated from the others.
