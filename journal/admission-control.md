# Admission control

## Problem

At six times the capacity, cross-site transfers kept 14 to 30% of their goodput, and three groups changed leader without a fault.
The backlog sat inside the node loop, in front of heartbeats and of transactions that held locks.

## Options

| Option | Verdict |
|---|---|
| Refuse a fraction at once | Not built. A closed-loop client at saturation would get errors, and pgbench aborts on them. |
| A token rate that follows the delay | Not built. The queue integrates the rate's error; on paper it took 3.5 s to settle, at 300 ms of delay. |
| A window per leader at each gateway | Not built. It needs 81 controllers with stale signals for one node. |
| One concurrency limit per node that follows the loops' delay, with a queue in front | Chosen. It bounds the first burst, and serves gateways and leaders alike. |

## Method

Three nodes with two pinned cores each on a separate 8-core virtual machine, with emulated links. An open-loop client with 10,000
connections offered six times the capacity, and dropped arrivals that found no free connection. Capacity is the mean of closed-loop
runs with 1,200 connections before and after; those two differed by up to 32%. Goodput counts answers within 1 s.

| Step | Cross-site transfers, one run each unless two are given |
|---|---|
| Limit grows 20% per tick; 10,000 early refusals/s | 57%, under a profiler |
| Slow growth after any delay; 4,000 early refusals/s | 57% |
| Timeouts are paced too. Sessions had timed out and returned in waves. | 62%, under a profiler |
| Additive growth; permits expire tick by tick | 90% for 30 s; 78 and 86% for 60 s |
| A target of 25 ms instead of 10. Rejected. | 72% |
| The limit falls only with the mean delay, and starts at 1,024. Single delays had queued tellers at 70% load. | 72% |
| Prepares may use twice the limit | 82% of the run before |
| The session loop's delay counts a quarter; 3,000 refusals/s | Below |

The differences among the last five rows are within the machine's noise. The last step was made for the mix of 88% reads: it had kept 76%
with every read queued, and 90 and 95% in two 25 s runs without. The 60 s runs confirmed only part of that. It probably cost the third case
below, which had kept 83% in one run.

## Result

60 s each. No leader changed, every read returned its row, and the total of the balances was exact. Nothing was refused at 60% of the capacity.

| Load | Capacity/s | Goodput |
|---|---|---|
| 88% reads, 12% transfers | 43,000 | 77, 82, 85% |
| Cross-site transfers | 7,200 to 7,700 | 75, 78, 84% |
| One leader, overloaded by two other gateways | 7,700 to 9,100 | 72, 73, 77% |

**The target of 80% is missed.** A refusal costs about 40 µs there, half of it in the socket write, so 3,000 a second take 6% of the node.
The young collector takes 10% with 5,000 waiting sessions. Up to 9% of the answers come later than 1 s. Refusing all of the excess
would take about 0.75 of the two cores for transfers, and is impossible for reads, so most of it is left to the clients' pools.

Not tried: a session loop that runs open transactions before it reads new requests, which would need no second wake-up; and gateways
that stop sending to a leader that refuses.

## Two queues, and windows at the gateways

During a failover, reads waited for 128 permits that transfers held across the wide area, and other sites' requests waited behind those of the
site's second node. Reads now have their own limit, and a site's other nodes their own class. A direct read returns its permit at once, so the session
loop's delay no longer counts. A leader that two gateways overloaded refused 11,000 commits a second, so gateways now keep a window per refusing group.

The method is the same. The first row already has a CPU per loop and the cheaper read and write paths, which I take to be most of the gain over the table above.

| State | 88% reads | Cross-site transfers | One leader |
|---|---|---|---|
| One queue, 30 s | 105% | 93, 96% | 91% |
| Two queues, 30 s | 87% | 103, 107% | 80% |
| Also the windows, 60 s | 118, 86% | 95, 93% | 118, 113% |

No leader changed. Figures above 100% show that 1,200 closed-loop connections underestimate the capacity, and the two capacity runs of the mix
differed by up to 31%: against the higher one, its 86% are 76%. The windows halved the median latency at the leader, from 600 to 300 ms.
