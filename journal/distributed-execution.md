# Chunks, skew splitting and exchanges

## Problem

One task scanned each group, consumers pulled row pages, and any lost response restarted the query. So the slowest node
and the heaviest key decided a query's time, and a scan kept reading its data remotely after the data had moved.

One audit failed in each first run after a load, and no error text was kept. The likely cause is the benchmark's socket
timeout of 120 s: that audit began before the regions moved, and then read about 1 GB page by page over links as slow as
100 Mbit/s. This is an inference; the failure was not reproduced. With chunks that follow their data, a first run on
five sites with 1.5 million history rows completed 91 audits, 18 or 19 of each kind, while its regions moved.

## Decisions

These alternatives were rejected by reasoning, and not built.

| Chosen | Instead of | Because |
|---|---|---|
| One owner per chunk, changed by revocation | Speculative copies of a chunk | Each receiver of a repartition would have to hold every chunk's pages until it knew the winner. |
| One tree of operators per run of chunks | One per chunk | Each tree builds its own hash tables and sends its own partial aggregates. |
| Pages are pushed while stages overlap | A stored shuffle with a barrier | It would make all redoing simple, but costs two more wide-area trips per stage and the whole input in memory or on disk. |
| Page counts through the gateway | An end marker per pair of nodes | Markers are quadratic, and a producer cannot end while it may still get chunks. The price is one more one-way trip. |
| Each producer splits keys by itself | A global list of heavy keys from a first sample | It needs no round trip before rows flow, and finds skew that starts late. |
| Witness rows | Merging match flags of copied build rows | It needs no further phase. It gains nothing if the condition's values never repeat. |
| Owners retain their build pages and never refuse a copy | A refusal when memory is short | Refused rows would have to be sent after their stage had ended. |

## Measurements

[skew-splitting.md](skew-splitting.md) continues these on 16 nodes.

`muro skew` on 5 sites × 1 node with the emulator's standard links, on a shared 32-core machine with a load average of
about 30, so differences under 25% are noise. 5 million payments; milliseconds, median and range of three runs.

| Query | With the remedies | Without |
|---|---|---|
| Join, uniform keys | 615 (570–863) | 768 (729–808) |
| Join, Zipf 1.2 with a 30% key | 632 (476–672) | 667 (597–801) |
| Join, uniform, one node slowed tenfold | 1,333 (1,250–1,804) | 2,170 (2,097–2,317) |
| Scan | 326 (309–351) | |
| Scan, one node slowed tenfold | 384 (366–430) | 1,201 (1,048–1,382) |

Splitting cut the skewed join's wide-area bytes from 20.2 to 14.2 MB. It cannot be twice as fast on five nodes: the heavy
owner gets 0.3 + 0.7 / 5 of the rows against a fifth, which is 2.2 times as many, and scans and round trips are the same
either way. On 24 nodes the factor is 7.9, but that has not been measured with this code.

## What went wrong

**Noisy rates moved everything.** The first balancer believed each node's measured rate, which included building hash
tables. An undisturbed broadcast join made 37 moves of 33 chunks and built its table 11 times on 5 nodes. Now a node has
the median rate unless it is below half of that, setup time is charged to a move, and a run takes its first chunk only
after its setup. Undisturbed queries on a loaded machine still move about a fifth of their chunks.

**Delay concentrated a scan.** In one run on 6 × 4 pinned nodes of an idle machine, with 10 million payments, the
uniform join took 722 ms and the skewed one 1,350 ms. Only 10 of 24 nodes worked, because each copy was priced with its
trip to the gateway, and with output that did not go there. Seven helpers also started in the skewed join, and doubled
the build side's bytes on paced links; I take it that owners that waited for their build side looked backlogged. Both
rules were changed, and that run has not been repeated. A run on 41 × 2 nodes failed before its first query: the cluster
was not up after 90 s, and a move found its new member silent.

**Building looked like slowness.** Four helpers still started in the undisturbed uniform join of the table above. An
owner that was building its table was compared with owners that were already probing. Rates are now compared within a
phase, and a lag must last three rounds. In one EXPLAIN ANALYZE of each variant, only the slow node then got helpers.
That run, at a load average of 44, gave 842 ms for uniform keys (710 without the remedies), 972 ms for skewed keys (758),
1,850 ms with a slow node (3,016), and 427 and 473 ms for the scan (1,889). So on five nodes splitting shows no gain in
time, and may cost some.

**A slow join node misses 1.5×.** Its chunks move, but its partition's pages still pass through it, and it sends each
helper the whole build side. I guessed that its pacer, which runs a tenth of the time, was the limit. Letting the pacer
catch up by 30 ms instead of 0.5 ms gave 1,721 ms, no better, and was dropped. Producers would have to send a slow
owner's rows elsewhere, as they do for a heavy key. The case was not profiled.

**The first pacer overshot.** It grew by a quarter per round, and fell by a quarter in each round with a queue, also
while the queue was already draining. `LinkPacerTest` models one sender that always has pages for 120 s:

| Link | First: share used, p99 of the queue | Growth limited to 5 ms of queue; no decrease while draining |
|---|---|---|
| 100 Mbit/s, 80 ms | 47%, 87 ms | 75%, 6.7 ms (p95 1.0 ms) |
| 400 Mbit/s, 45 ms | 45%, 38 ms | 74%, 5.1 ms (p95 0.2 ms) |
| 1,000 Mbit/s, 20 ms | 80%, 0.1 ms | 80%, 0.1 ms |

A pacer that finds a link's capacity from delay must cause some, so a link that is saturated for minutes misses the
target of 1 ms at p99. Configured link rates would remove the probing. Teller latency beside it was not measured.
