# Placing rows while they are loaded

## Problem

Every row was loaded into one group on one node, at 43,000 rows/s. The first requests then saturated that node, and at 41 sites the
regions needed six minutes to leave it. Bulk writes were not sampled, because a loader need not be where the rows are used.

## Decisions

**Several loaders are evidence; one is not.** If sites write disjoint ranges side by side, each range goes to its site while it has a
few megabytes. A single loader's rows are cut between values of the first key column and spread, so that the first requests and copies
meet many nodes. Cutting deeper would leave a region in groups that no later rule joins. The first 32 MiB per node, up to 2 GiB, stayed at one site ([now more does](bulk-loading.md#why-one-sites-load-had-become-slow)):
with remote leaders, each `COPY` read its parent rows and prepared over the wide area, and accounts loaded at 12,000 rows/s instead of 22,000.
History rows gain from spreading, so that whole load of `small` still took 122 s against 127 s.

**Spread within the site during the load.** Halving a region at its first requests gives a cut by load, but copied 100 MB per site
when the nodes were busiest and their code cold. The load now halves it by the sizes of its completed tables. If one half later has
over 65% of the load, it gives up only its excess.

**Moves outrank the load.** See below.

## What was tried

Separate virtual machines of four cores, one for each of seven sites with both nodes, the generator and the link emulator. One run each.

| Version, `small`, 14 concurrent `COPY`s | Result |
|---|---|
| Only groups without clients follow their loaders | No move at all: a small table that was polled shared the initial group. Clients now count per family. Load 96 s. |
| Per family | Leader transfers timed out behind the entries in flight, and a learner trailed the load for 50 s. Load 98 s. |
| A group's large entries wait for its change | All regions at home 22 s after the first decision. Load 87 s. |
| Regions halved and indexes spread during the load | Load 73 s |

| Version, `bank`'s customers and accounts, 84 concurrent `COPY`s | Result |
|---|---|
| As above, seen at 41 sites | One split took 20 s, and the load failed. |
| Back off before a held commit is sent again; binary search in the draining spans; 8 MiB of large entries in flight | Drains still timed out at 7 sites. At 41 sites the load finished in 153 s. |
| Space a node's large commits, and pause all of them during any of its changes | A split step takes 0.3 s, and all regions are at home after 11 s. Accounts: 23,000 rows/s. |
| CRC-32C as the hash code of keys | No gain: 20,000 rows/s. Kept, since the old hash turned the lock table's buckets into trees. |
| No covering lock where many keys are locked | 46,000 rows/s |

The wrong guess was that the log's backlog delayed the splits. A profile showed the cause: once a load spans two groups, its scattered index keys
need a lock each, and 84 such commits held the node loop for up to 0.9 s. Resolutions timed out, so no drain ended.

A commit that waits is still sent again whole. A short message that only renews it would end that traffic.

## Not done

A split into n parts takes log n steps. One log entry for all would need a new stored command. The parts of a single large `COPY`
are not placed before it commits, because a split is refused while its writes are staged.
