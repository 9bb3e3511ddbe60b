# Costs that grow with the cluster

## Problem

At 82 nodes even quiet sites had a p99 of 8 ms above the baseline, and 1,000 nodes would have needed two million connections.
I expected heartbeats, gossip and polls to be a large part of the first. That guess was wrong.

## What an idle node spends

41 × 1 small nodes on one eight-core virtual machine, after a load of 1.35 million rows; one profile of 30 s.

| Node | CPU | Largest parts |
|---|---|---|
| With few or no replicas | 3.1% of a core | Receiving 20%, wake-ups 16%, sending 15%, timers 14%, of which lists of all links' statistics about 5% |
| The leader of most groups | 23% in the profile | **Scans of small spans for their sizes, 41%**, every 2 s and at ordinary priority |

The scans are now reused while the store's coarse estimate stays within 10%, and reachability is a lookup in a set. A later profile, with other
compiler options too, had 16% at that leader, and the median node still took about 3.5%: wake-ups and system calls remain.
At the hot site's peak, on three sites, the ticks of Raft, transactions, transport, sizes and the allocator were 0.5% of the samples together.
So periodic work does not set the payday's tail, and letting idle groups sleep was not built.

## Connections

| Option | Verdict |
|---|---|
| Dial every peer on demand | Rejected: at 82 nodes every gateway uses every leader, and a handshake is two round trips. |
| Broadcast a suspicion, and let all nodes probe | Rejected: a node that is merely slow would get 1,000 handshakes. |
| Broadcast one node's verdict | Rejected: a node with a broken link would condemn healthy peers. |
| **A grid:** stay connected within the site and to three nodes of each other site | Chosen. Up to 128 nodes it is the same full mesh, so there is no second mode. |

A neighbor's report of its own site stands for the peers without a connection. A whole site's loss silences those neighbors, so it is detected as
fast as in a mesh. If both ends dial at once, both connections stay and each end writes to one: closing one would lose its first messages.
Only eight nodes have run the grid over real sockets.

## Routes

`ClusterSizeTest` creates 4,100 groups on 1,025 simulated nodes by real splits, so each node applies each split with cold caches.

| Layout after a split | Result |
|---|---|
| Filter, sort and hash all routes again | 82% of the simulation; stopped unfinished after 11 minutes |
| Merge sorted arrays element by element | Still 80%; stopped after 20 minutes |
| Copy whole arrays, and remap only integers | The whole test takes 10 minutes |

The second version touched no field of the kept routes. My explanation is that Java's type check on each element still read its header.
A change of leader now copies one array of references. The cached table is written at most every 50 ms per group.

## One call per group

A fixed snapshot asked every group in one turn of the loop. A site that leads 12 or more of them now gets one request. The gateway asks the leaders itself
after any failure, so the handling of unavailable groups exists once. Calls for statistics are 1 ms apart. Neither gain was timed.

## One core and wide rows

A node with one core and 4 GiB, loading rows of 2.9 KB in transactions of 8 MB.

| Finding | Consequence |
|---|---|
| `cluster start` took the machine for a shared one: a 400 MB heap, and no optimizing compiler, so TLS was 36% of the CPU | Fixed. 2,900 rows/s, against 4,200 with `muro node`. |
| A sample of keys outlasted its request, and each retry queued another: 30% of the CPU, and a group of 8 GB that was never split | The caller now polls one sample, and the group was split 25 s after the restart. |
| 8.7 GB of rows took 18 GB of store, and a compaction filled the disk's 24 GB for 23 s | Open. Such transactions are spilled, staged and applied, so each row passes through the store three times. |
| A restart after SIGKILL during the load took 23 s | Open, and not profiled. |
| Right after a load of 4 GB, 22% of 850 operations/s were missed | Open, and not profiled. The node kept up only after 85 s. |

## Handshakes

6 × 24 nodes on six cores served no SQL after 7 minutes: handshakes timed out in the accept queues and were repeated after a fixed 200 ms, up to 3,300 a second.

| Option | Verdict |
|---|---|
| Exponential backoff to 5 s for each link | Rejected: only one of two neighbors dials, so a single restarted node would wait up to 5 s for its peers. |
| **A limit that grows with the number of failing links** | Chosen. Up to ten links redial as fast as before. |
| One limit on concurrent handshakes | Rejected: dials to a silent site hold their slots until the timeout, just when a failover needs new connections. |
| **Limits by site, and separately for unreachable peers** | Chosen. |

## Forwarders

With dials on demand, 41 × 24 nodes would still have formed most of the mesh: every pin, schema change and witness poll addresses all nodes. And a quiet
gateway sends about one remote read a second to one of 960 leaders, so most would have waited two round trips for a handshake (computed).

I first planned a relay per site in each of these protocols. Each would have needed its own aggregation and its own failure handling, and the witnesses'
safety argument a new proof. One rule in the transport covers them all: an occasional message goes through a neighbor in the destination's site.
Requests still go end to end, so a caller of all nodes pays two messages for each, but no connection. Raft stays direct, because a voter's own check of its peers'
processes is part of the fencing.

## The catalog poll

At 3 × 24 idle nodes with the quick compiler only, the system group's leader took 14.2% of a core and the median node 5.0%. The profile showed the
difference to be the 144 reads of the catalog's version per second, nearly all of it system calls and TLS.

A site's first node now shares each read with its age, and the others' leases start that much earlier. A lease from the time of the request instead fails
`SharedCatalogLeaseTest` in 7 of 8 seeds. A process makes its first read itself: its predecessor may have acknowledged a version that the site's first node lacks.
The test passed 2,000 further seeds. At 6 × 24 nodes the busiest idle node then took 12.6% and the median 5.1%.

The first start of 144 nodes still left about 130 connections per node beyond those to its neighbors. From the code, all peers begin as unreachable, so messages found no forwarder
and relays dialed for their probes. For its first 30 s a node now waits for its forwarders. I did not count the connections again.

## Queries

| Cost at 41 × 24 nodes and 5,000 groups, computed | Change |
|---|---|
| 640,000 chunks, and a cache of samples that was cleared during each query | 15,000 chunks; samples expire one by one |
| 255 quantiles, so most groups had no measured share of a table | Three per group |
| 24 senders started at 60 MB/s together, on a link of 12.5 | They share 10 MB/s |
| The unpaced specification crossed each link 24 times | Once |

A coordinator per site was not built. Chunks move between copies in different sites, so their ownership would stay at the gateway, and its reports are already
limited to 4,000 a second. It still handles several messages per node and query. No run has shown what that costs at 1,000 nodes.

## Restarts with absent nodes

The aim was a restart with 2% of the nodes absent and no operator. On 3 × 16 nodes, after a clean stop, the groups of one absent voter stayed unavailable.
That is the documented rule: two restarted voters cannot exclude that one of them committed with the third and was then rolled back. With 15 replicas per node,
20 absent machines would block about 300 groups until they return or are removed. I left the rule, since the promise about old disks depends on it.
