# The bank on 250 machines

## Question

Do the peer grid, the allocator and the audits work beyond 128 machines, with the profile `full`? The run should miss at most 0.01% at 34,000/s, and the system group's leader should need
under 15% of a core when idle. One machine holds 144 idle nodes, but not their load.

The setup has 41 sites. 38 have five one-core machines, the smallest site that has carried 830/s. [The runs of one site](site-scale-out.md) call for 8 × 4 cores at the hot site, `r02`.
Its two nearest sites hold its copies: `hq` has 6 × 4 cores and `r07` 6 × 2. Each site has one more machine for its generator and emulator, which needs two cores on this network.

## What the first runs showed

[The manual](../docs/reference/performance.md#the-full-bank-on-251-machines) has the figures. The grid formed within two minutes, and every region had a leader in its site 30 s into the load.
A temporary counter in `Rpc` logged each node's messages by type, which found most of the following.

| Observation | Cause | Change |
|---|---|---|
| During the load, 43,000 probes a second and their answers were about 70% of all writes to peers' sockets. | A read of a global index waits for the load's prepares, and each answer that it still waits makes the gateway probe about 26 groups. From the code, the readers were the owners of hints, whose parents had timed out. | An owner asks its parent again. No load has run since. |
| The first payday's misses were at five sites of one-core machines, while they had 830/s. | At the worst, r14, the warm-up of one node's code had failed. Nine of 190 one-core nodes had finished no transaction in it, and the median 2,300; four cores finish 30,000. | The warm-up may take 180 s on one core, and is repeated after a failure. |
| Accounts loaded at 60,000/s in all. | The parts of the global indexes keep copies on the first group's sites, where one-core nodes had up to 25 replicas and no idle time. | Open |
| In the first minute of traffic, 70 machines were saturated, and the allocator sent them 4,000 snapshot chunks a second. | Compilers took 20 to 30% of those cores. | Open |
| One-core nodes still had safepoints of 0.9 s, and one of 2.5 s. | Not known. Only compaction is left at idle priority, so it may hold a lock. | Open |
| The system group's leader took 46% of a core, 90 s after the last teller. | The allocator's searches and the collection of versions took 24 points. Its loop took 16: it led eight groups, and sent 490 heartbeats a second. | Open |
| Leaders asked each other for their oldest prepare 2,400 times a second. | Each of about 300 groups asks each partner every 30 s. Transfers make all pairs partners, so 1,000 groups would send 33,000 a second (computed). | Open; one request per site would do. |

## Second question

Does a restart of all nodes, with the longer warm-up, serve its first payday without those misses? And does the cluster outlast the loss of the hot site and of 2% of its machines?
Both use the loaded cluster, since a new load takes 15 minutes.
