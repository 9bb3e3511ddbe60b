# Hunting two reported wrong answers

## One in 414,510 requests

An independent checker had reported one wrong answer at aa2b1cf, without a fault, on 7 × 2 nodes, while the regions moved
away from head office. Which check failed was not kept. `muro check` could not have found it: its tables were too small for
repartitioned joins, and it compared audits only with bounds.

### Predicting every answer

| Question | Choice | Rejected |
|---|---|---|
| Which snapshot did an audit read? | It lists the recent payments in the same snapshot. Each audit is linear in the postings, so its result follows exactly. | Bounds from the call's times, which hide a few lost rows. A counter per client, which assumes that the serial order follows real time. |
| Is a balance right? | It must equal the acknowledged payments plus a subset of the concurrent ones. | Reading its postings too, as the only check: that skips the point read's own path. |
| Three million rows in the checker | They are a function of their index. | A copy. |

Three checks are now always on: an exchange's rows sent equal its rows received, one in 4,096 opened column blocks equals
the store, and a leader appends no write at a closed timestamp. None failed in these runs, some of which compared every
second block.

### Runs

Without faults, on 8-core virtual machines, with 3 to 14 nodes and 50,000 to 3 million postings; many with forced moves.

| Build | Runs | Load, minutes | Calls | Audits | Wrong answers |
|---|---|---|---|---|---|
| aa2b1cf | 33 | 93 | 4,347,182 | 6,543 | 0 |
| Later builds, up to b3947203 | 13 | 33 | 856,270 | 2,631 | 1 |
| Builds from 6a4a4318 to 7cbcd6f3; 3 × 2 nodes on a busy 32-core machine | 18 | 54 | 771,913 | Not counted | 0 |

The one was a stale read, 4 s into a run and during its first move. Its balance was one that the account really had, but
it included a payment that began 7 ms after the read's timestamp. That run allowed 5 ms; the default of 100 ms would have
passed it.

A node estimated each peer's wall clock at the midpoint of a round trip. When one direction queues, that is off by half the
difference: in the simulator, 100 ms in one direction shifted timestamps by 50 ms although every clock was right. aa2b1cf
has the same estimate. A peer whose reading fits the node's own wall clock now counts as agreeing with it (`ClockFaultTest`).

This fits the report, which was also a single failure early in a move. **It is not proven to be the same one.** Reading
chunk reassignment, skew splitting, block invalidation, follower reads, delta queues, the row cache and hints found no
other cause. Escrow's declines were checked by the runs, not read.

A [spilled join](bugs/one-wrong-answer-in-414510.md) is a second candidate.

The same checker had also waited 300 s for two joins. No join hung here, but one that is planned right after a load
[took over 20 s](slow-audits-and-rewrites.md#audits-right-after-a-load).

## `WRONG ANSWERS` from `muro bench hot-keys`

It appeared once, right after a run that had collapsed. The guess was that the first run's abandoned transfers committed
during the second. Four attempts that let the first run end normally reproduced nothing. Killing its client after 50 s did,
on three nodes at 6,800 operations a second with 4,000 connections:

| Servers | Transfers committed in the 35 s without any client | The next run |
|---|---|---|
| aa2b1cf | 818 | Wrong answers in 3 of 3 |
| With [cancellation](cancellation.md) | 0 | Every answer right in 3 of 3 |

A transfer's id is its start time. Each example of "a row that no client sent" that was inspected had an id from before the
first client's end, and the wrong reads were of the hot accounts.

## Two loosened tests

| Test | Finding | Now |
|---|---|---|
| Staged transfers had 180 s to settle instead of 15 s (64a3297, 8abd617). | The original was wrong: it offers about 21 exclusive commits a second on three rows across the wide area, more than locks can serve. But the replacement accepts any slowdown. | A second scenario runs at an eighth of the rate for three times as long, and nothing may be pending after 15 s. The scenarios without staging require that too, which the original did not. That check caught a deadlock on try-locks in two sweeps, after its fix was written. |
| "No moves" after a failover had become "only rebalancing moves" (e862866). | It hid a move of 183 MB: both halves of a region kept their nearest follower on one node. | The allocator separates those followers, and the test requires no move again. |

A model that wrote none of these changes read them again. The "no moves" assertion is the original one. The original staged test
fails on three of four seeds, with 131 to 304 operations pending after 15 s; their queue drains at 13 to 15 a second. A third scenario
now has the original rate, faults and 15 s. Its clients disconnect when the load ends, so that only their queue is exempt, and nothing
may then be pending or staged. It passed on 12 seeds. The forced plan of 2dfdcf0d had hidden a wrong price in the planner; the test no
longer forces it.

The batch and layout workloads of `muro check` got their second reading. Their checks are sound. They would not notice an
audit that shows an insert too early, which cannot happen, or a forced move that always fails, which the report's move counts show.
