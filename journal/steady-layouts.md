# Keeping a settled layout still

## Problem

A healthy payday of 600 s on 41 × 2 nodes had 20 moves of 273 MB. The guess was that a quiet period merges a region's halves. The log showed
one such merge, and four other causes.

| Cause | Rule |
|---|---|
| A group gets about 125 samples per window. Without a sampled write, its customers looked read-mostly and were split off for a lease. | A move that keeps a settled leader needs up to 40 s. |
| Noise took one of 82 halves over 1.3 shares every few minutes, and three copies followed each split. | After 120 s the limit is 1.6. |
| When generators paused, the hot site's 5% of remote requests took other regions, and idle sites lost their reference copies. | No decisions in a lull; no lease is dropped without writes. |
| One sample of the hot site weighs as much as 60 of another. | The busiest site needs 10 samples. |

Groups now also merge only under the same leader node.

`SteadyLoadTest` at 41 sites reproduced it: 7 moves of 148 MB in the payday, and 28 moves of 73 MB in two pauses. At 24 sites:

| Version | Payday | Pauses |
|---|---|---|
| The first three rules | 0 | 17 moves, 95 MB |
| A lull ends after 20 s if the leader's site is active. Payday itself had counted as a lull of the other regions. | 0 | 6 moves, 0 MB |
| Also 10 samples; the same at 41 sites | 0 | 0 |

This was not repeated on real machines. There, a pause also started `relieve` moves; that cause is not established.

## Spikes

Thirty minutes of spikes of 20 to 120 s, at two or six times the home rate, in virtual time, by the best schedule with hindsight:

| Policy | Twice the rate, five patterns | Six times, three patterns |
|---|---|---|
| Never moving | 1.66 to 1.74 | 3.5 to 3.9 |
| Confirmation and back-off alone | 1.76 to 2.20 | 3.0 to 3.7 |
| After one confirmed spike, keep all copies for 15 minutes and move only the leader | 1.15 to 1.29 | 1.41, 1.49, 3.72 |

The old rules were mostly worse than never moving: they followed a long spike, and back-off then blocked the return. One pattern still scores 3.72.
I guessed that its first move, to a copy between the two sites, did not count as a spike; counting it changed nothing, and the cause is open. The price is a leader transfer per
spike and up to one more copy per competing site.

## Three copies under spikes

A copy at each competing site is what the objective asks for, but it is also the over-replication that the bank rules out: six copies of a written group make five remote steps per
commit instead of two, and the home site's commits wait for its third-nearest follower. No policy can have both few copies and the score of 1.5, because the best schedule itself uses a copy per site.
`SpikeScoreTest` with all eight patterns, against that schedule:

| Policy | Twice the home rate | Six times | Copies | Copied in 30 minutes |
|---|---|---|---|---|
| Never moving | 1.66 to 1.74 | 3.51 to 3.89 | 3 | 0 |
| **The first spike relocates the farthest follower; later ones move only the leader** | 1.45 to 1.50 | 2.39 to 2.74 | 3 | 146 MB |
| A copy per site, now the mode `follow-spikes` | 1.14 to 1.26 | 1.39 to 1.49 | 5 or 6 | 292 to 438 MB |

Freedom from over-replication is a requirement and the score only a target, so the second is the default. Demand that really stays must still get a copy: it does once it has lasted
twice as long as any earlier spike, so ever longer spikes cause a logarithmic number of copies.

## After a load

Two of three paydays on `region` had not "converged" after 70 s. The benchmark judges that by latency. In two further runs the regions were all at home before the first request, and
the reference table had its leases 11 s later in the one that I timed. But the allocator then halved one region in the first run and two in the second, and copied 174 MB off a busy node in the first.

| Share of a core on the first run's halved leader, just before its split | |
|---|---|
| Node loop and session loop | 0.71 |
| Optimizing compiler | 0.45 |
| Compaction | 0.31 |

So it was "over 75% busy beside an idle node", at a third of its peak rate, for reasons that end by themselves.

| Option | Verdict |
|---|---|
| Confirm for 180 s instead of 10 if the modelled load does not explain the saturation | Built and removed. A node that requests saturate completes few of them, and an existing test rightly demands its relief within 24 s. |
| **Nodes also report the utilization of their Java threads, and only that starts a split** | Chosen. A late node loop and refused requests still count. |

A part that is split off also waited for a second confirmation of the gain that had caused the split. It now inherits the first, which saves a round of 2 s.

## Large groups

| Change | Gain |
|---|---|
| A group of up to 256 MiB goes home for the first time without payback | 6 TB: 99.6% of the balances at home after 8 minutes, instead of 84% after 10. It was 77% while a free move to a nearer copy counted as home. |
| No merge shortly after an opportunity, and a move to a nearer copy keeps the opportunity | 100% after 6 minutes |
| Large copies wait for a rewrite that is due | `wide`: the first rewrite began after 36 s instead of 254, though under half the load |
| Many narrow unused columns form a group; a dimension is priced at all sites | Not measured |
