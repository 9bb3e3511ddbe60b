# The write path

## Problem

At payday's peak the hot site's node loops saturated, and transfers took over half of them. The profile had one RocksDB
write per log entry (15% of the loop), RocksDB gets (12%) and the tree searches of `WrittenKeys` and `LockIndex` (10%).

## Method

Three sites of two nodes, two groups led by the nodes of one site, and at each of those pgbench with 1,500 pipelined
transfers a second among 40,000 accounts, half of them across the groups. Each run profiled one leader for 8 s.

Other jobs kept the 22 cores at a load of 30 to 120, and most runs were working off a backlog. CPU time per transfer then
depends more on the size of the batches and on the JIT compiler than on the code. So the table also divides the loop's
samples by those of code that no change touched (`RowEscrow`, `KeyOwnership`). That is about 150 samples, so the ratio is
good to some 15%. **Nothing here was measured on an idle machine.**

## Changes, each on top of the last

Shares of the leader's loop, in percent. One run each unless there is a range.

| Change | `RocksStore.write` | RocksDB gets | `WrittenKeys` | `LockIndex` | Apply | Loop / untouched code |
|---|---|---|---|---|---|---|
| Before, three runs | 22–24 | 7–10 | 10–13 | 4–5 | 12–15 | 28–33 |
| Write-behind | 3.9 | 12 | 14 | 5.3 | 13 | 23 |
| Prepare records that are deleted in the buffer are dropped | 5.8 | 13 | 16 | 7.3 | 15 | 23 |
| Hash maps for pending and locked keys | 4.1 | 16 | 7.2 | 2.1 | 13 | 20 |
| No read for a new row's index entries; a resolved delta skips an empty queue | 6.4 | 8.3 | 9.8 | 2.0 | 8.3 | 19 |
| Linked index of pending writers | 6.9 | 11 | 3.0 | 1.7 | 8.4 | 18 |
| Batches of up to 4,096 keys are buffered, two runs | 3.0–3.8 | 11–12 | 2.7–3.1 | 1.6–1.9 | 7 | 17–20 |
| The buffer copies into one array | 3.3 | 11 | 3.4 | 1.9 | 7.7 | 19 |

Every row but the first also includes the generated record codecs and the packed commits, which landed meanwhile.

| CPU per transfer offered to the node, µs | Before, three runs | After, three runs |
|---|---|---|
| Leader's loop | 252–351; the two lower runs were seconds behind | 244–270, keeping up |
| Follower's loop | 128–186 | 104–106 |
| `store-writer`, on either | 0 | 27–36 |

So the loop's share of store and index work fell from about half to a fifth, but the absolute figures on that machine
neither confirm nor refute the ratio: a node that keeps up makes smaller batches, and its TLS flushes rose from 5–7% to 13%.

## Write-behind

Reads and views must see the buffer without a lock, so a segment is append-only and a view is a count of entries. An
iterator filters the segment linearly by 8-byte prefixes; keeping it sorted would have put the skip list back on the loop.

| Guess | What happened |
|---|---|
| Dropping short-lived prepare records saves much | No effect above the noise. Under a backlog, few prepares resolve within their segment. |
| Only bulk loads write more than 512 keys at once, so those can go directly | The entry that forgets a tick's retained outcomes does too. It drained the buffer on the loop, 3% of the loop in bursts. |
| References to the batch's arrays are cheap to keep | A follower's young collections copied 1.2–1.4 MB instead of 0.7–1.1. With one array it is 0.8–1.4 MB in a few objects, and `store-writer` fell from 33–36 to 27–28 µs. |

Pause times could not be compared: the JVM's options changed between the builds, and a pause of 30 ms of CPU took up to 150 ms.

## Pending writers

Counting hashes in a `HashMap` only halved the cost, because a removal 20 to 40 ms later missed the cache on the write,
its key and the map's node. And a hit still searched every unapplied entry. Both the chance of a hit and that search grow
with the backlog, which is how a burst becomes a collapse. Each transaction now owns linked nodes, so a removal looks
nothing up and a hit yields the writers. A span is looked up by its common prefix, whose length is indexed on first use.

## Version collection

It read the newest version of every key with history, to learn whether the last old version was hidden. A history value now
holds that timestamp. It also deleted all garbage of a key in one batch on the loop: for an account with 4,000 updates a
second, 120,000 keys every 30 s. That was found by reading. After 256 versions of a key the rest is now one range deletion.
Neither change was measured by itself.

## Not done

| Idea | Why not |
|---|---|
| Cheaper checks that an inserted key is absent, still 11% | The time is one cache miss in each file's Bloom filter. Another thread would need the same CPU. |
| No outcome record after a resolution by the gateway | One of eight keys of a part, now off the loop: about 1% of a node, by arithmetic, for a change to recovery. |
| No log entry for a resolution | A redesign of recovery. The leader's handling of it is 7% of the loop. |

`muro bench employer` at 4,000/s was run once, on eight nodes at a machine load of 110, with copies still moving. It reached
about 2,000/s and then missed nearly every operation. The busiest loop had only 0.43 core and a flat profile, so the run says
nothing about the target. Its slowest transfers took 12 to 13 s, which includes up to 10 s in the client's queue.
