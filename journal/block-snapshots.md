# The first query of a block, when a group is slow

**Problem.** Its snapshot asked every leader for a timestamp, and each waited for its prepares. A disk with 800 ms per sync starved such queries at all sites, because each repeated request
found newer prepares. A blocked group added 3.4 s to each. Every driver with autocommit off sends this form, and each transaction sent one message per group.

## It cannot wait only for the groups that it reads

Let a reader return x at its own site without a message to y's site, and read y later. Two commits at y's leader are within one trip of the reader's start: V, and W, which also overwrites x.
The reader must see V if it was acknowledged first, must not see W, and may not fail. Without a bound on skew, y's leader can't place V before or after that start, so V must count.
A snapshot is one timestamp, so W must be ordered above V. But W may have got its timestamp before V reached the leader, if V's other participant is nearer than x.
So W must wait until the reader's timestamp is known, or the reader must. The first blocks writers.

This assumes that a snapshot is a scalar timestamp. The other options were compared by reasoning:

| Option | Cost |
|---|---|
| Snapshots that exclude the causal successors of W | Dependencies in every version, and in column blocks and closed timestamps. |
| Leaders promise a bound on their timestamps, by the 5% limit on drift | The reader's timestamp is a one-way delay and the drift ahead, and the local writers wait that out. |
| [Locks until the round ends](plain-begin.md) | 40001 after a lost lock. |

**So the goal of a home read as fast as with autocommit was missed** until writers were allowed to wait; see [guards](guarded-blocks.md).

## What bounds the wait

| Change | Effect |
|---|---|
| Leaders report their highest vote instead of waiting for outcomes. A commit's timestamp is its highest vote. | No disk is on the path. |
| The round ends without unresponsive groups. | In `LateGroupTest`, on virtual time, under 400 ms for the first round and under 130 ms for the next. |
| Transactions share rounds. | The messages no longer grow with the transaction rate. |

| Rejected | Why |
|---|---|
| Reads of a skipped group fail | Each failover would give 57P03 to transactions that used to outlast it. |
| The group's first answer must be below the timestamp | Writers that queued during the failover get ahead of that request. A leader now keeps 4 s of its timestamps by monotonic time, and answers as of the round's start. |
| A fixed timeout, and a shorter one for groups that were late before | A loaded or relayed leader would stay late for good, with too small a margin for its proofs. Only silence ends the wait early. |

**Price.** A block that begins while its gateway is cut off from a working leader used to wait up to 3.4 s. It now starts at once, and [can get 57P03](bugs/unproven-snapshot-gets-57p03.md) for that group's rows if they were written meanwhile.
