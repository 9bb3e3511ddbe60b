# Batched commits, evaluated once

## Problem

A hot region is one group, so its leader's node loop bounds its writes. At c18afc5e that loop took 88 µs per transfer. The target is 35.

| Share of the leader's loop at 7,000 transfers/s | Percent |
|---|---|
| Writing the store, of which the row cache took 21 | 24 |
| Decoding the entry, and reading and computing the deltas again | 9 |
| The leader's checks and the append, of which row reads took 10 | 28 |
| The gateway's side: routing, the call to itself, and the answer | 14 |
| Removing pending keys | 4 |
| Sockets, TLS and Raft's messages | 13 |

## Method

Three sites of one node ran on four cores of a **shared** 32-core machine: the leader on two, and both followers, the link emulator and an open-loop client on the other two.
The leader's region had 40,000 accounts with 67 postings each, unsliced. A transfer is two deltas and two inserts in one pipeline, with documents of 100 bytes.
CPU time is each thread's `schedstat`. The same build varied by 15% within a minute, so each change got a temporary switch, which alternated within one run.

## Decisions

**The session prepares the commit.** It reads the rows, proves the new keys absent and evaluates the deltas. The loop must know that those rows are still current without
reading them. `KeyStateTable` counts its removals, and stamps each hash bucket with the count of its last one. A row is current if its key has no pending writer and its
bucket no stamp above the count that the session took before its read. A changed row is read again by itself, so a hot account still saves the other reads.

The loop either appends or has no effect. All waits, errors and retries so stay in `CommitCoordinator`, which also takes over a commit whose outcome becomes unknown.
Trimming that coordinator instead was not built: its cost was spread over a dozen classes, none above 3%.

**The log carries the stored entry,** not the new value. A replica needs the previous entry to extend its chain of patches, so a logged value would still cost a read. Replicas trim their chains at different times,
but any replica's chain has all versions above the group's threshold, so the leader's is valid everywhere. A key with an unresolved prepare keeps its operand, since a lower timestamp can still commit.
The price is log bytes, and that the log now contains a format of the store.

**A log entry stays open until its first send.** The pacer already held entries for up to 1.5 ms, so that costs no latency. Holding the commits unevaluated instead would have kept their locks longer, and
left prepares and outcomes unbatched.

**A commit that would join an open entry does not wake the loop.** An [earlier attempt](transfer-cost.md#tried-without-gain) handed commits over on a timer of its own, which cost the wake-up that it saved. This one uses the pacer's.

**One table of pending keys** replaces three `WrittenKeys` and the sorted `KeyMultiset`. Other threads probe it without retries. A span is looked up by its common prefix; a thread that finds that length unindexed searches
all writers once, and asks the loop to index it.

## Gains

µs per transfer at 7,000/s, in runs of 5 s. All rows have `KeyStateTable`, and the tails of 4db27e32, which added about 8 µs to the loops that have them.

| Switched on | Leader's loop | Sessions | Standby's loop | Other follower's loop |
|---|---|---|---|---|
| Nothing, two runs | 87, 92 | 70, 76 | 47, 52 | 18, 20 |
| Evaluated rows | 89 | 74 | 43 | 16 |
| Preparation by the session | 64 | 84 | 49 | 20 |
| Batches | 91 | 74 | 44 | 16 |
| All three, two runs | 63, 67 | 84, 88 | 41, 43 | 14, 16 |

At 2,400/s, as medians of 12 alternating windows of 0.75 s:

| | Leader's loop | Sessions | Wake-ups of the loop |
|---|---|---|---|
| No switch on | 156 | 115 | 0.95 |
| Those three | 123 | 140 | 1.14 |
| And lazy wake-ups | 109 | 131 | 0.75 |

`KeyStateTable` had no switch. In the profiles, adding and removing pending keys fell from about 7 µs to 2.

## Result

c18afc5e and 58eb460c ran alternately three times, on copies of the same data, each after a restart and 42 s of warm-up. 58eb460c also has the cheaper row cache and other changes of that day.
The figures are medians in µs per transfer, of six windows of 5 s at 7,000/s and three at 9,000/s.

| Rate | Build | Leader's loop (range) | Sessions | Standby's loop | Other follower's loop | Latency p50, ms |
|---|---|---|---|---|---|---|
| 7,000/s | c18afc5e | 77 (69 to 93) | 68 | 24 | 20 | 33 |
| 7,000/s | 58eb460c | 41 (38 to 45) | 86 | 21 | 12 | 25 |
| 9,000/s | c18afc5e | 74 (63 to 75) | 68 | 21 | 19 | 104 |
| 9,000/s | 58eb460c | 37 (36 to 39) | 79 | 17 | 11 | 29 |

The loop's time halved, and misses the target by 2 to 6 µs. Loop and sessions together save only 12 to 18%.
The standby's loop is cheaper here than in the first table, for both builds. The cause was not investigated.

## Wrong guesses

| Guess | What happened |
|---|---|
| Batches save the leader much | Nothing measurable. An entry costs about 1 µs; the cost is per key. Followers gain 2 to 5 µs. Their main use is that the loop can sleep until the send. |
| Preparation saves CPU time | At a steady rate it mostly moves it, from the loop to the sessions. |
| Evaluated outcomes make cross-region transfers cheaper | 324, 193 and 173 µs on the three loops with them, and 316, 185 and 166 without, at 1,500/s. With all rows in memory, messages dominate. They stay because a follower with cold files then waits for no read (`SlowDiskTest`). |

## The other forms of a transfer

Four nodes on four shared cores, with 330,000 accounts and 4 million sliced postings. Single runs, in µs of CPU per transfer:

| Form | Cost |
|---|---|
| Pipelined, at the leader | 103 in the session and 74 in the loop |
| Pipelined, at its sibling | 104 in the leader's loop and 69 in the sibling's |
| Interactive | 520 at the leader, and 810 through its sibling, of which about 45% are TLS and system calls for five trips |
| Cross-region | 280, 243 and 198 on three loops |

The profiles are flat. The largest item is the row cache with its tails, at 20 to 40% of an applying loop. A prefetch for the sibling's commits would
only move CPU time, and was not built.

## What remains

- **Stalls at the `deep` size.** On a6b5aef8, with 32 quiet cores, the p99 of home transfers was 136 to 471 ms above its baseline. The cause is unknown. Since 1e518200 a leader logs what a stalled group waits for (`Commits of`).
- **Cross-region transfers** cost what they did. Interactive transfers, and commits from another node of the leader's site, still read their rows on the leader's loop, and were not timed again.
- **Applying off the loop** was not built. Writing the store is 28% of the loop's remaining time, of which the row cache takes 22.
- **Four indexes of pending keys** remain: `LockIndex`, `DeltaReservations`, `DeltaQueues` and `PrepareChains`. Together they take about 0.7 µs per transfer.
- **A change stream per group** has only [a design](change-stream.md).
- **Not measured:** the log's growth from evaluated rows, and the gain of 5f641ad7, which marks absent keys as inserts.
