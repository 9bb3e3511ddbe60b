# Making skew splitting pay

## Problem

On five nodes a skewed join took 972 ms with splitting and 758 ms without, and a join with one slow node 2.2 times its
usual time. All runs below are `muro skew` or its queries on 8 sites × 2 pinned one-core nodes. Other programs shared those
cores (a load average of 50 to 110 on 22), and tasks run at nice 5, so times are noisy and too high. Versions could not be
alternated, because each needs a restart and new blocks; the variants within a version were. Times are medians in ms.

## Findings

**Splitting worked, and chunk moves undid it.** `muro skew` switches both together. With 16 million rows:

| Version | Splitting and moves | Splitting alone | Neither | Uniform keys, neither |
|---|---|---|---|---|
| Before | 915; 1,068 in a second run | 670 | 819; 891 | 698; 715 |
| Throttle, hash table, branch-free heavy-key test | 548 | 518 | 821 | 633 |

One query moved 238 of its 420 chunks. Each move starts a run with its own sketch and its own requests for build rows, and a
copy may have no blocks yet. The balancer priced a move at 80 ms, but a handover takes about 200 ms across the wide area. A
node that shared its core with the join also often fell below half of the median rate for one round. Charging the handover
alone did not stop it: with 48 million rows a query made 1,038 moves of 1,155 chunks. A node now counts as slow at a third
of the median rate in three successive rounds, after which queries made 50 to 564 moves.

**The throttle counted the query itself.** On one core a lone query always exceeds 65%. Subtracting the tasks' elapsed time,
as the load report did, is wrong the other way: it includes the tellers that preempt a task. Both now subtract the query
threads' CPU time. In a profile the node loop had 32% of a node's samples, the control thread 9% and the compiler 13%, with no
teller running. That is about 160 µs of the loop for a page sent and a page received, so each request is also charged 50 µs.
Tellers' latency under the new rule was not measured.

**Helpers do not help a slow owner.** Its pages and its build side still pass through it, under a pacer that runs a tenth of
the time. Sending its rows to another node instead would leave up to 8 MB of windows and the build side in it. Restarting
without it needs nothing from it, and was already implemented for lost nodes. With 48 million rows:

| Version | Uniform | Skewed | Skewed, off | Slow node | Slow node, off |
|---|---|---|---|---|---|
| Handover charged | 1,869 | 1,366 | 1,915 | 10,118 | 8,322 |
| Restart after 3 lagging rounds; slow scans need 3 rounds | 1,506 | 2,178 (1,092–3,221) | 1,863 | 3,061 | 9,255 |
| Restart after 7 rounds, helpers for a slow owner after 10; faster selection of build rows | 1,466 | 1,310 (1,086–1,485) | 1,869 | 2,446 | 8,062 |

In the second version, 5 of 7 skewed queries started helpers and 2 restarted, without any node being slowed on purpose; those
took 1,764 to 4,557 ms and the others 1,250. Other programs stalled the nodes, and the owners of heavy keys also searched their
build rows once for each request.

## The misses

**1.43× instead of 2× for splitting.** Both variants pay about 330 ms of wide-area trips, and both scan, hash and route every
row. Without splitting, the heavy owner used only 1,220 ms of CPU against a mean of 740, because a hot key is always in its
cache; I take it that the paced links into that node bound the 1,869 ms. With splitting, the mean of 700 ms of CPU and the
trips give a floor of about 1,030 ms, so 1.8× is the most that this cluster allows; the best run took 1,086 ms. The heavy
owner's links do not grow with the cluster while all other work shrinks, so the factor should rise with more nodes. That was not measured.

**1.67× instead of 1.5× for a slow node.** The slowdown begins at 0.2 of the time, detection takes at least 0.4 s, and the new
attempt has 15 nodes for the work of 16: about 1.55× at this size. A later slowdown costs more, up to twice the time. Redoing only
the slow partition would cost less, but its producers would still have to scan again.

## Aggregations and upper joins

A test showed that upper joins were split already, since each repartitioned join has its own stage. Only a join with a replicated table above one prevented it.

| Option for an aggregation that repartitions its rows | Verdict |
|---|---|
| Always aggregate partially | Hashes every row twice where most keys are distinct. |
| Helpers for the owner | The heavy rows still cross the network to it. |
| Rows of states among the rows of arguments | The receiver's columns and spill files would mix two types. |
| A heavy key's first row carries the others' states in further columns (chosen) | These are NULL in all other rows, so pages, counts and spilling are unchanged. |

The skewed upper join took 1.88 times a baseline whose second exchange moved nothing, and 1.58 times one that exchanged a column less. The run with equal columns did not
finish. In both earlier runs the planner chose partial states or gathered the aggregation's rows, so the combiner is tested but not timed.

With equal columns, 3 million rows and three nodes on three busy cores, the skewed upper join took 1,289 ms (1,257 to 1,292) and the uniform one 2,530 ms (1,619 to 2,672), in three runs each.
The uniform one's `EXPLAIN ANALYZE` showed a restart for a stall, so that ratio flatters the splitting. The aggregation was gathered again, so the benchmark's settings now force its repartition.

On three pinned cores with 6 million rows, the skewed upper join took 0.84 times the uniform one, and the skewed aggregation 0.53 times: its combiner removed 3.7 million rows before the exchange.
Without the combiner it took 1.60 times. The uniform upper join varied from 2,049 to 2,741 ms; by its best run the ratio is 1.10.
