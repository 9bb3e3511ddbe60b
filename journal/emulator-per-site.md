# Emulated links between sites of many hosts

**Problem.** `--emulate-links` refused a second host in a site. A port for each source site and destination node came to 43,297 ports for 41 × 24
nodes, which overlaps Linux's ephemeral range. `cluster start` killed its node if the other hosts took over 123 s, and `bench outage` could only pause local processes.

| Option for the receiving half | Ports at 41 × 24 | Assessment |
|---|---|---|
| A port per source site and node, reused in every site | 4,896 | No protocol change, but the count grows with the largest site times the number of sites. |
| The node's own route port, with the source site in a header | 3,936 | One process must then accept all of a node's tunnels. Processes have to be split by link, since a link's connections share its rate. |
| **One port per process, with the route in a header** | 3,944 | Chosen. |

The counts are computed. The sending half needs a port per destination node in every option, since a node knows nothing of the emulator.

**Processes.** A connection takes two of the emulator's sockets. With every pair of nodes connected in four traffic classes, a site of 41 × 24 would need 184,000.
The layout assumes four connections to 128 neighbors and one to any other node, or 65,000. That is an estimate: no cluster of that size has run.

**Outage.** Pausing 24 hosts at one instant would need an agent on each. A cut at the site's emulator needs none. Clients still reach the nodes, so they leave when reads
fail, which is later than after a pause. `fault partition` on a host without an emulator used to succeed and do nothing; it is now refused.

**What else assumed two nodes.** A pool of six connections would have used only a site's first six nodes, so it now has three per node. Forty generators would have sent 4,800 health checks
a second to 24 nodes, so those that move no clients ask three. CPU was read only from local processes.

**Trial.** Three sites of three hosts and an emulator host ran on loopback addresses and four shared cores, at 150 operations/s. Payday and an outage missed nothing,
and every answer was right. The cut site's clients left after 2.3 s. The cores were saturated, so the delay error, 9 to 12 ms at p99, says nothing about real machines.
