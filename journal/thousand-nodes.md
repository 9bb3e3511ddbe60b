# Storms and idle costs at 1,000 nodes

## Problem

The largest run had 210 nodes. Before a run with 1,000, I simulated 41 × 24 nodes with 492 groups, counted every message by the code that sent it, and read the
start of a cluster for anything that all nodes do to one. The machine was shared, so counts are more reliable than times.

I expected the steady traffic to grow with the cluster. It hardly does: the median node sent 83 messages a second, besides pings, and the system group's leader 359.
What grew were **fallbacks**. Each is harmless while it is rare, but all nodes take it at once when one node is slow, and that keeps the node slow.

## Storms

| Trigger | Before, at 984 nodes | Change |
|---|---|---|
| A read of the catalog's version takes over about 110 ms | A site's shared confirmation is then too old, so every node reads the system group two to four times a second: up to 3,900 requests a second (computed). | The site's first node holds the request until its own read returns. After 200 ms the second node is asked too. Only after 1.6 s does a node read by itself, one read at a time. |
| The catalog lease lapses, as in a failover of the system group | A node whose nearest group took over 100 ms probed all groups, per table and twice a second. | It probes 4 groups after 100 ms and 16 after 400 ms, reachable ones and distinct leaders first. |
| `cluster init` | Every node ran the bootstrap: 13 calls to five voters every 100 ms, until the first elections had ended (read). The simulator had hidden this, since it bootstraps at one node. | Only the voters run it. A call of `init` that times out is repeated once. |
| The system group has no leader | Two background tasks of each node retried every 60 ms: 17,000 requests a second at five voters (computed). | The backoff for that group grows with the cluster, to 420 ms. |
| One member is unreachable, or still starts | Every node asked it for its cluster every 3 s, on a new TLS connection: 330 handshakes a second on one core (computed). | About eight nodes ask in each interval. |
| Answers take over 300 ms at the start | A node repeated its request for each of 123 wall clocks every 300 ms (read). | At most 12 per tick. |
| 20 nodes are lost | 42,000 relay probes a second in the first 5 s, and 26,000 after 10 s (simulated). The forwarders discarded all of them. | A node probes no peer that its own site reports lost, unless it is a neighbor. |

`ClusterGrowthTest` compares 5 × 26 with 5 × 52 nodes. Messages per second:

| | Before: 130, 260 nodes | After |
|---|---|---|
| Mean of an idle node | 22.0, 21.5 | 18.9, 18.4 |
| The same after the loss of five nodes | 38.7, 39.5 | 22.4, 21.9 |
| Answers of the system group's leader to other sites, if each is 700 ms late | 110, 187 | 83, 35 |

The catalog's lease is on the path of every statement, so I also simulated 984 nodes with one read per node every 300 ms, and 0 to 250 ms added to every message, as on saturated cores.
No read failed in either build. Messages sent per second, with 123 groups:

| | Before: median node, busiest | After |
|---|---|---|
| Slow network | 25; 2,222 | 18; 447 |
| The same in the 4 s after the loss of the system group's leader | 213; 4,990 | 20; 1,143 |

The simulator's tasks take no time, so it hides races with slow work. Real processes showed two more:

| Finding | Cause | Change |
|---|---|---|
| 2 of 72 nodes on separate machines exited at `cluster init` with "Address already in use". | A waiting node closes its HTTP port and binds it again. Netty's loop can end without closing its channels if it is serving a request: 66 of 300 closes beside a poller, and 0 of 300 without. My first guess, the SQL port's blocked `accept`, was wrong. | The channel is closed first: 0 of 300. |
| A profile showed each node decoding a new catalog twice. | The request that follows an announcement arrived during its decoding, so every node also read the whole catalog from the system group. | It waits for the decoding. |

## Redial storms, still open

On 458 one-core machines, 90% served SQL after 100 s. Three nodes, with 20% of their time stolen, kept losing their peers, and one was not ready after four minutes.
Later one site's link saturated, and its nodes lost and redialed all peers every 10 to 30 s, also after the load had stopped.

I reproduced a like collapse with one `PeerListener` on a core that it shared with spinning threads, and 457 dialers with the 5 s timeout. Handshakes completed, one run each:

| Variant | Spinning threads | Before | With the variant |
|---|---|---|---|
| Order the pool's tasks: started handshakes first, then the newest | 12; 40 | All in 12 s; 13 in 40 s | All in 12 s; 2 in 40 s |
| At most 16 running handshakes, newest first | 18; 26 | All in 21 s; 96 in 37 s | All in 23 s; 14 in 38 s |
| Redial after 0.9 to 1.8 s instead of 250 ms | 26 | 96 in 37 s | 216 in 35 s, all in 40 s |
| Redial after 10 to 20 s | 26 | 96 in 37 s | All in 27 s, with a third of the dials |

**Limits at the acceptor did not help**, so both were dropped. Probably accepting and closing alone fill the starved loop; I took no profile. The limit of the redial backoff grew only with the dialer's own failures,
and is now also at least 4 ms per member, as in the third row. Next, use the fourth row's delay only after a handshake's timeout, and measure how it delays the return of a paused node. A saturated link was not reproduced.

## An idle node

Most of an idle node's CPU time is wake-ups and packets, about 0.1 ms each. At 984 simulated nodes with 492 groups:

| Messages per second in all | Before | After | Change |
|---|---|---|---|
| Raft | 24,500 | 14,900 | An idle group's leader skips every second heartbeat while half of its lease remains. |
| Wall clocks, with answers | 12,800 | 3,300 | 3 samples per round instead of 12. The median of 123 offsets depends little on their age. |
| Polls of followers, with answers | 6,500 | 2,200 | Every 900 ms for a group without a commit in 1.5 s and without read leases |
| The median node; after the loss of 20 nodes | 83; 110 | 44; 48 | |
| Pings of one node, which the simulator lacks (computed) | 18 | 11 | Every 20 s, below the 30 s after which some networks forget a peer |

The slower heartbeats, polls and pings apply only above 128 nodes. In a smaller cluster many groups share the messages of a pair of nodes, and a pause of 700 ms should not cost a lease.
With those heartbeats and polls forced on, 172 runs of the bank and schema simulations passed.

Three real nodes on one core each, with two empty groups; one window of 10 s each:

| | Before | After |
|---|---|---|
| CPU of the followers; of the leader | 2.0 and 2.1%; 2.9% | 1.8 and 1.9%; 2.0% |
| Wake-ups of a follower's loop per second. Raft's tick and the probe of the loop's delay run every 100 ms instead of 20 while all is quiet. | 115 | 78 |
| CPU of that loop | 1.05% | 0.98% |
| The priority governor, which samples once a second on a quiet single core | 0.29% | 0.06% |
| ZGC's director thread, whose 100 wake-ups a second are fixed | 0.3% | 0.3% |

**I had expected the ticks to halve the loop's time, and they hardly changed it.** A wake-up that only ticks is cheap; those with a message are not. The deferred ticks also caused two defects, both fixed: false
reports of commit stalls, and no sample of the loop's delay during a short burst. Idle polling no longer starts on one core, where no gain was ever measured.

Three minutes after the start of the 458 machines, the median node took 5.1% of its core, 2.3 points of it in the compilers, and the busiest 17%. The targets were 3 and 15%.

Groups without any heartbeat were not built. Their first read would wait a round trip for a lease, a new leader's ceiling would need another rule, and on payday few groups are idle for long.

## Queries

The bank's real catalog, with 42 key spaces, on a synthetic layout of 902 nodes and 1,500 groups with one site at a peak. Thread CPU time of the last of three and eight rounds:

| Plan, in ms | Before | After |
|---|---|---|
| Balance; last ten postings | 8; 8 | 3; 2 |
| Trial balance | 56 | 8 |
| The five audits | 850 to 1,080 | 32 to 93 |
| Scheduling one of them | 54 to 98 | 37 to 85 |

An audit is planned again after any change of the layout, and the allocator's design search plans each several times per round. Over half of the time went into finding the standby of the busy site, once per copy, group and slice.
A sixth built a map that nobody read.

Three more hazards come from reading, and were not reproduced:

| Hazard | Change |
|---|---|
| The flows between a gateway and all nodes of its query become busy in the same second, so it would get up to 780 handshakes at once. | The threshold of a `QUERY` flow is drawn from 64 to 512 messages in each window. |
| A message that waited 2 s in its own node's dial queue marked the peer as unreachable. | That wait no longer counts against the peer. This has no test. |
| After three lost nodes a query runs at its gateway alone. A loss of 2% is 20 nodes. | One attempt per 32 nodes |

`muro.fragments` has 87,000 rows at that size (computed), which are now formatted off the node loop.

## Schema changes

`CREATE` and `DROP` of a table beside 2,000 others, on two nodes; one run of 20 pairs each, with the compilers' time. Before is after the fix of the second decoding.

| | Before | Only the difference is announced |
|---|---|---|
| CPU of the other node, for a temporary and a permanent table | 143; 169 ms | 82; 51 ms |
| CPU of the changing node | 362; 430 ms | 418; 402 ms |
| Elapsed | 251; 272 ms | 213; 200 ms |
| Bytes per node and change | 679 KB | Under 2 KB in `CatalogAnnouncementTest` |

A difference by removed and appended objects failed: each change moves all stored OIDs to the end of the list. So it names runs of the previous list, under a checksum of that list.

## Version collection

The design notes feared that among 1,000 nodes collection would stop for good. It does not: each outage pins for 30 minutes from its own start, so the threshold lags by at most 31.

| Option | Verdict |
|---|---|
| Keep only the versions of the outage's first minute | Not built. It keeps the promise exactly, but the threshold is one number in every read, write and log entry. |
| Site neighbors hold each gateway's pins, and announce them for it | Not built. It adds ways to lose the pins of slots and backups, and still misses the last tick. |
| **Above 128 nodes, a single lost node that had announced no snapshot pins for 2 minutes** | Chosen. It weakens the promise for a snapshot that was under 20 s old; guarantees.md says so. |

## What still grows

| Cost | Size |
|---|---|
| The catalog is one value, so the changing node validates, encodes and commits all of it, and assigns OIDs twice. | About 0.2 s of CPU per change at 2,000 tables |
| Every schema change invalidates every plan. | 2 to 3 ms per short statement and node at 1,500 groups |
| A schema change calls every node about twice. | 4,900 messages from its node for a table and an index |
| The coordinator of statistics asks for the size of every table and group. | A quarter of that node's CPU time during the changes above; 100 calls a second at 492 groups |
| A gateway with a snapshot older than 10 s tells all nodes every 10 s. | 100 messages a second at each node if all 1,000 have one (computed) |
| A repartition sends at least one page from each node to each of 128 owners. | 115,000 pages for one input at 900 nodes (computed) |
| An idle replica's heartbeats, polls and clock entries | About 12 messages a second and replica (simulated) |
