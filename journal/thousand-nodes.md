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
