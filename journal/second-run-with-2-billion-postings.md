# The second run with 2 billion postings

## Question

Does the hot site serve `payday` on `full` for ten minutes, beside the audits and with all defaults, and where does the time go? [c18afc5e missed 38%](two-billion-postings.md) of its home transfers there.
Since then, reads, commits, the history's storage and the allocator's balancing of disks have changed, and [`deep` misses nothing](deep-payday.md).

One machine cannot answer this. It holds three of the 41 regions, so it shows none of these:

- The hints of 30 million accounts, which take memory from each node's rows.
- A load in which 41 sites share the global indexes, on disks that are over half full. That caused 321 moves.
- Audits of 2 billion postings, and 40 partners for each site's commits.
- A standby that takes over the hot site beside its own region and the audits.

The smallest cluster has a machine per site, as in the first run: six cores, or eight for the hot site, its nearest sites and the head office. One further machine checks the generators' records.
