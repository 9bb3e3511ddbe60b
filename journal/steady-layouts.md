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

## Large groups

| Change | Gain |
|---|---|
| A group of up to 256 MiB goes home for the first time without payback | 6 TB: 99.6% of the balances at home after 8 minutes, instead of 84% after 10. It was 77% while a free move to a nearer copy counted as home. |
| No merge shortly after an opportunity, and a move to a nearer copy keeps the opportunity | 100% after 6 minutes |
| Large copies wait for a rewrite that is due | `wide`: the first rewrite began after 36 s instead of 254, though under half the load |
| Many narrow unused columns form a group; a dimension is priced at all sites | Not measured |
