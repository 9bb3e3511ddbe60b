# Hints that follow the rows

## Problem

With 30 million accounts, `HintSegmentEncoder.writeEntry` and `HintSegmentIndex.readWord` were the two busiest Java methods at the peak, 13 minutes
after the load. A few thousand misses anywhere in an index reloaded all of it, every fetch rebuilt one search array of 17,000 segments, a load was
scanned again and again as it grew, and a restarted node needed 3.5 minutes for its first index. Each of 1,000 nodes would have fetched 0.6 GB.

## Options

| Option | Outcome |
|---|---|
| One mutable hash table per index, fed by every region's leader | Not built. It needs 20 bytes per hint instead of 7 to 10 (computed), or 1.4 GB. |
| Map the segment files | Not built. A page fault would stop a session loop for a disk read, or for as long as a disk hangs. |
| Shard by key hash | Not built. Replacing one segment would scan 32 times its entries. |
| Shard by the spans of the index's groups, two owners per site | Chosen. Every node knows the layout, so it finds the owner without a directory. A site of 25 nodes holds about 40 MB on each (computed); the shares are as uneven as the groups. |
| Poll the leaders for changes | Not built. 1,000 nodes would poll every index group. |
| Push changes, and let misses repair lost ones | Chosen. An idle index sends nothing. |

A segment is now the unit of everything: of a file, a fetch, a miss count and a replacement. It has 32,768 entries instead of 4,096, and each index
has its own search array, so storing one rebuilds 900 elements instead of 17,000.

A hint from a row is kept only if the segments give another answer. In a steady state those take no memory, and they also correct the
hash collisions of a site's own keys.

## Limits

- An index that always gets over 500 entries a second at one leader counts as being loaded, and gets no new segments. Its sites still derive their own hints.
- A site of one or two nodes still holds all segments in memory.

## Measured

At the hot site of `region` (3.7 million accounts), the log shows one load of each index, where the files take 52 MB. With 2.2 million accounts, two restarts
loaded nothing again. Deriving hints took 0.2 and 0.6% of the CPU in two peaks. Nothing was measured with 30 million accounts or in a large site.
