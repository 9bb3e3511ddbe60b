# The bank on 250 machines

## Question

Do the peer grid, the allocator and the audits work beyond 128 machines, with the profile `full`? The run should miss at most 0.01% at 34,000/s, and the system group's leader should need
under 15% of a core when idle. One machine holds 144 idle nodes, but not their load.

The setup has 41 sites. 38 have five one-core machines, the smallest site that has carried 830/s. [The runs of one site](site-scale-out.md) call for 8 × 4 cores at the hot site, `r02`.
Its two nearest sites hold its copies: `hq` has 6 × 4 cores and `r07` 6 × 2. Each site has one more machine for its generator and emulator, which needs two cores on this network.

## What the first runs showed

[The earlier measurements](measurements-before-0.6.0.md#the-full-bank-on-251-machines) have the figures. The grid formed within two minutes, and every region had a leader in its site 30 s into the load.
A temporary counter in `Rpc` logged each node's messages by type, which found most of the following.

| Observation | Cause | Change |
|---|---|---|
| During the load, 43,000 probes a second and their answers were about 70% of all writes to peers' sockets. | A read of a global index waits for the load's prepares, and each answer that it still waits makes the gateway probe about 26 groups. From the code, the readers were the owners of hints, whose parents had timed out. | An owner asks its parent again. No load has run since. |
| The first payday's misses were at five sites of one-core machines, while they had 830/s. | At the worst, r14, the warm-up of one node's code had failed. Nine of 190 one-core nodes had finished no transaction in it, and the median 2,300; four cores finish 30,000. | A failed warm-up is repeated. See below for a longer one. |
| Accounts loaded at 60,000/s in all. | The parts of the global indexes keep copies on the first group's sites, where one-core nodes had up to 25 replicas and no idle time. | Open |
| In the first minute of traffic, 70 machines were saturated, and the allocator sent them 4,000 snapshot chunks a second. | Compilers took 20 to 30% of those cores. | Open |
| One-core nodes still had safepoints of 0.9 s, and one of 2.5 s. | Not known. Only compaction is left at idle priority, so it may hold a lock. | Open |
| The system group's leader took 46% of a core, about 90 s after the last teller. | The allocator's searches and the collection of versions took 24 points. Its loop took 16: it led eight groups, and sent 490 heartbeats a second. | An idle search runs every 1 s per 16 groups, and version collection skips groups without new writes. [See below](#the-idle-leader-at-82-nodes). |
| Leaders asked each other for their oldest prepare 2,400 times a second. | Each of about 300 groups asks each partner every 30 s. Transfers make all pairs partners, so 1,000 groups would send 33,000 a second (computed). | A group now waits 0.5 s per partner between its rounds, so it sends at most two requests a second, and keeps its outcomes longer. One request per site would avoid that, but needs a new safety argument. |

## Second question

Does a restart of all nodes, with the longer warm-up, serve its first payday without those misses? And does the cluster outlast the loss of the hot site and of 2% of its machines?
Both use the loaded cluster, since a new load takes 15 minutes.

The third payday missed 0.0049% instead of 0.108%. It also had a settled layout and later changes to the allocator, so the gain of the 180 s warm-up is not known. Its first 30 s were no better.
The cost was plain: nine nodes stayed unreachable for minutes after the restart, and the one that I examined until its warm-up ended. So the default is 45 s again. The late nodes were largely those
whose first warm-up had done least. **So I had partly confused cause and effect: those machines were slower.**

In the outage, the standby of 6 × 4 cores needed 30 s to carry the peak. The sites of the four killed nodes missed nothing.

## The idle leader at 82 nodes

These changes were measured only on [41 machines](full-bank-on-41-sites.md), two to nine minutes after the last teller. The median node took 8% of a core, and all but one at most 10%.
That one took **28%**, and had taken over five groups from the head office, so I take it for the system group's leader. It was not profiled, and 210 nodes were not run again.

An earlier build's leader took 24% in a profile within two minutes of the last teller: 9 points on its loop, 5 for planning audits in the design search, 2.5 for the compiler and 2 for cache loads. The design search runs
every 10 s without traffic, so it is the next thing to pace. The gain of each change is not known.

## Before 1,000 machines

That run was not tried. These measurements suggest the following for it.

| Topic | Expectation, computed |
|---|---|
| Hot site and standby | One-core machines will not carry the peak on such a network. Give each 24 × 2 cores. |
| Generators | A quiet site's took 1.4 cores at 830/s, so one core is too little. |
| Load | Customers and accounts take 11 minutes, whatever the number of nodes. History loaded at 12,000 to 44,000 rows/s per site on two connections, so 2 billion rows need many more connections. |
| Checks | Reading the state takes 90 s before and after each run. |
| Queries for the oldest prepare | At most two a second per group. With 5,000 partners, a group keeps its outcomes for 42 minutes. |
