# Clustering paths through foreign keys, and regions of many groups

## Paths

Keys added after the load, or a reference to a small lookup table, left every read remote. `CREATE TABLE` fixed the parent, and the
search tried only a table's own columns.

The search now follows the sampled rows' foreign keys and scores each ancestor's keys and columns by the same neighbor statistic.
It returns the topmost missing rewrite, priced as the whole chain, and the gains of all tables that need it add up. So a table
without requests of its own is reclustered for its descendants.

`SchemaLocalityTest`: random chains of two to four tables, five sites, virtual time until 95% of the reads are local.

| Version | Seeds 1 to 4 |
|---|---|
| No rewrite | 36 to 48% local after 180 s |
| Following foreign keys; later links skip confirmation and payback | 130, 140, 170 s, and 84% after 180 s |
| A path is confirmed after 10 s instead of 30; rounds follow a rewrite without a pause | 100, 110, 140, 150 s |

Tables without a declared foreign key are in [inferred-references.md](inferred-references.md).

Column widths came from sampled rows, whose text is cut at 96 characters, below the threshold of 128 bytes. They now come from the
column statistics, and the test collects those.

## 6 TB

`LargeBankBenchmark`: 41 regions of 146 GB start on three nodes, 34,000 operations/s, 25 MB/s per copy.

| Version | Balances at home after 10 minutes |
|---|---|
| Margins without fixed storage; splits at 2 GiB; samples accumulate while a group has fewer than 20 | 45%, and no longer rising |
| Samples accumulate while it has fewer than 40 | 84%, and rising |

In the first version a group near the threshold lost its samples, and with them its forgone savings, whenever one window had 20.
The target of all balances in 10 minutes is missed: the cold ends of the regions have not paid for three copies by then.
A round over 5,400 groups takes up to 1 s, off the node loop.

Counting requests at the leaders would give exact rates, but most reads are now served on the session's thread and would each
pay for a shared counter. Accumulating samples costs the tellers nothing.

## Rotating spikes

Back-off remembered only the previous leader, so spikes that rotated over three sites copied the region each time. Moving on to any
third site now counts as a reversal. Nine spikes copy the region once; the leader can still follow among the existing copies.
