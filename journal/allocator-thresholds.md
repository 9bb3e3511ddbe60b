# Fewer thresholds in the allocator

## The problem

Rules with their own constants can overrule the cost model. The goal was to replace half of c18afc5e's 187 by prices, or to delete them. **That is missed: 138 remain.** They had first grown to 217.

## How they are counted

The count is the lines that match `static final (double|int|long)` in the packages `search` and `design`. It includes bounds on work, the parameters of estimators and unit costs, as the 187 did.
Two further counts show that none was only hidden: those of `muro-cost`, and the numbers other than 0 and 1 inside the code of both packages.

| | `search` | `design` | Both | `muro-cost` | Inside the code |
|---|---|---|---|---|---|
| c18afc5e | 139 | 48 | 187 | 25 | 40 |
| Before this change | 173 | 44 | 217 | 30 | 65 |
| After | 106 | 32 | 138 | 30 | 67 |

## What went

| Kind | Count | Examples |
|---|---|---|
| Deleted, since the score decides or the loop ends by itself | 9 | The least gain of a first stage; the selectivity of a slice; the candidates for a follower site and for a full disk; the steps of the descent |
| Replaced by a price, or derived from the model or the sampling error | 14 | An early repair pays for the queue at its leader, instead of waiting 60 s above 50%. A spike's ratio of 1.5 and the undoing of a move follow from the leader's margin. The commit rate that forbids leases follows from the lease formula. |
| Merged with others that state the same assumption | 57 | About 40 times became the 11 of `TimeScales`, four of which are sums of the others. Eleven limits on a node's share became three. |

One was added, for a stalled copy. The third row prices nothing. It does remove the chance that two planners disagree about what a spike or a settled site is.

## What the simulator said

The guard was the allocator's 216 tests, with their limits unchanged.

| Try | Result |
|---|---|
| A failover's backlog lasts as long as a spike, 20 s instead of 15 | Two tests of outages missed their 30 s. It is a time of its own again. |
| A settled node's limit of 1.5 shares also for noisy groups, which had 1.6 | One move in 900 s of steady load. Both now have 1.6. |
| A disk that refuses writes is believed after 40 s instead of 60 | Copies left before the minute that its test requires. That constant stays. |
| All the rest | The search's mean score by the optimum went from 1.0010 to 1.0017, and the spikes' worst stayed 1.47. |

## Why the others stay

- About 55 are no decision's threshold: bounds on memory and work, the parameters of the hidden Markov model and the CPU curves, and measured unit costs.
- The margins and confirmations are the price of being wrong about the future. The samples hold no distribution of how long a change lasts, so there is nothing to compute them from.
- The rules for loads act before any request exists, so there is no score yet.
- The shares of a node could be one queueing price. I did not build that: the model's CPU time is wrong by a factor of ten on one-core test machines, where the shares still work.
