# Packed hints

## Problem

The hints of 30 million accounts and 12 million customers took 473 MiB of every node of a two-node site. That was more than the standby had left for [resident spans](memory-under-a-backlog.md) in a failover.

A node of a larger site held only its share. Each other key made its read program give up, ran as operators, and asked a neighbor. After 256 such lookups, every node scanned the region's rows at their leader, into 36 bytes of heap per hint.
That did not cover remote accounts, nor the rows of a site that it replaces.

## Options

| Option | Memory, MiB | Verdict |
|---|---|---|
| Hints of other regions name only the group | About 100 (computed) | Not built. A cross-region transfer needs the remote row's whole key at its gateway, so it would take another wide-area round trip. The own region and the standby's would need a second structure. |
| Other regions' hints stay in their files, and are read with `RWF_NOWAIT` | About 20 (computed), and the page cache | Not built. It needs that second structure too, and remote keys are uniform, so the files would take the same memory from the page cache. |
| A ribbon filter as the retrieval structure | | Not built. Its overhead is about that of a perfect hash, and a lookup takes one population count per bit. |
| An account's hint omits the region, which the customer's hint has | 21 less (computed) | Not built: one more lookup for every read. |
| **Slots of equal width, found by position or by a perfect hash; a secondary index stores the primary key** | 215 | Chosen |

The bound is 180 MiB for keys and values without any correlation: log2 of 12 million customers per account, log2 of 30 million accounts per IBAN, and log2 of 41 regions per customer.

## Measured

One thread built all segments of `full` with scattered identifiers, on a shared machine. A lookup is the CPU time for a uniformly drawn key, so it mostly counts cache misses. It is the median of four alternating rounds.

| Index | Buckets: MiB; bits per key | Packed | Lookup, ns | Building, CPU s |
|---|---|---|---|---|
| Accounts, consecutive integers | 187; 52.3 | 107; 30.0 | 760 before, 400 after | 17 before, 7 after |
| IBANs | 246; 68.7 | 99; 27.8 | 880; 1,200, with the account's lookup | 18; 15 |
| Customers | 38; 26.9 | 9; 6.0 | | 4; 2 |

The benchmark's IBANs sort like its account numbers, so a segment's primary keys vary in 16 bits. Unrelated ones would take 25, or 33 MiB more (computed).

The bucket table lost the hint of one key in 16,000 to a collision. The packed one loses none. In turn, a hashed table answers for one absent key in 256 instead of 8,000, which costs that lookup one read of a row before it asks the index.
Buckets remain for suffixes with other values than integers.

## All segments on every busy node

At this size, a node of a large site copies all segments from its site's owners after 256 lookups. That replaces the scan of rows unless the segments don't fit.
An owner answers only from what it has stored. My first version passed such a request up the tree, so 900 nodes that ran ahead of their owners would each have made the index's leader read the index again.
This is tested in the simulator, with five nodes a site.
