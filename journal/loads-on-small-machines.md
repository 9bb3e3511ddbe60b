# Loads on many small machines

The load of `full` on 41 sites [took 1,328 s](second-run-with-2-billion-postings.md#the-load), with the nodes idle for over half of it.
A load of three regions with documents of 2,800 bytes, on three sites of 24 one-core machines, then showed further limits. In each,
one node did the work of a site, or a defence against overload added load.

The figures come from those runs, before the changes. The changes are tested in simulation, and were not measured at that size when they landed.

| Observation | Cause | Change |
|---|---|---|
| Customers and accounts took 192 s on 41 sites | All sites waited for at most six groups of the global indexes | A group per four nodes, up to 32 (89a8a9d2) |
| 1,400 rows/s, against over 15,000 per site after a cut by hand | With three sites, the global indexes were not cut at all | They are from 16 nodes on (36fc6ebce) |
| 500 rows/s. The gateways sent 59 MB/s, and 1.4 MB/s were committed | A throttled leader refused whole commits, which were then sent again | A commit of over 256 KiB first reserves its size at the leader (86742f5f2) |
| A region stayed on one node | That node was saturated, and so refused to lead the parts | The region is spread nevertheless, and without samples (4f80555c5) |
| `COPY`s of 513 wide rows stayed unsliced | A first load was recognized by its row count | 512 KiB count too (4f80555c5) |
| Regions that were cut beforehand became 1,400 groups | Each part was cut again into as many as the site has nodes | A group is cut by its share of the loader's bytes (dab87d2ed) |
| Key sampling took 35% of a leader | A growing group was sampled again for each report | It gets at most 3% of the time (1526702d7) |
| Disks were exhausted by 21 GB of log, which was copied at 90 MB/s | Unapplied entries pinned the log's segments, and the throttle was per group | All loads of a node are throttled once 16 segments are pinned, and those entries are not copied (eeede0a9e) |

Once sliced and cut by hand, the history with documents loaded 24,000 rows/s per site. That is 69 MB/s, or 55% of the links, with all cores saturated.

**With those changes, the load of `full` on 458 nodes collapsed at the accounts.** Nothing was committed for two minutes, while 95 MB/s were sent. The copies of all global indexes lay on three sites,
and a commit's parts there were each too small to ask for a reservation. Every part of a load now asks (b965b9ab4). In simulation, such parts were sent 2.2 times before, and under 1.5 times now. That was not run at size either.

## Rejected

- **Cutting a region at its loaders' first keys**, before it has rows. The parts were uneven. A region is still spread only at 32 MiB.
- **Splitting by a tree, for few groups.** In simulation, 52 groups take 3.2 s one after another, and about 6 s by a tree with a fan-out of 8.
  So the fan-out is 16. 400 groups take 8.9 s. A real split takes about 0.3 s.

## CPU per row

12 million narrow rows, on three one-core sites of a shared machine, take 16.3 µs each over three copies: 11 at the leader, which is also the gateway, and 2.6 at each follower.

| Part | µs |
|---|---|
| Writing files, at three copies | 3.0 |
| Write path | 2.0 |
| JIT compilers | 2.0 |
| Garbage collection | 1.9 |
| The leader's node loop | 1.65 |
| First statistics | 1.1 |
| Parsing | 0.9 |

No part dominates. The targets of 10 µs and of three bytes written per byte stored need another design: the gateway encodes a closed month's segment once, and
the log carries that.

## What remains

- A document of a closed month is written three times: to the log, a sorted file and a sealed file. Those of the open month are compacted about six times.
- A leader probes the gateway of each waiting `COPY` every 0.6 s. Few connections in key order avoid that: `--load-order range --load-connections 8`.
- With the allocator paused, a first load gets no group for its documents.
- Rebuilding a destroyed machine from many others was not examined.
