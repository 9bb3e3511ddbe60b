# Audits of 20 million rows, slow nodes and the interest run

[The earlier measurements](measurements-before-0.6.0.md#audits) have the commands and the machines.

## Large audits

Medians in ms. Each version ran once, in this order, on the same data; the first had 7 runs of each audit and the others 15.

| Version | Totals | Flows | High risk | Dormant | Exposure |
|---|---|---|---|---|---|
| Before | 434 | 1,158 | 679 | 294 | 508 |
| Both cores of an idle node; a parent's children found by galloping; adjacent equal keys hashed once; several keys compared in vectors | 293 | 493 | 394 | 182 | 411 |
| Children of filtered parents skipped; keys compared by words; a path join priced per parent | 227 | 448 | 264 | 166 | 379 |
| The compiler's traps turned off, for the tellers' sake | 222 | 463 | 250 | 168 | 395 |

The changes within a row were not measured singly. Priced at 30 ns per child, the path join had lost to a repartition that sent 3 MB for the totals.
The profile of the second version was flat: unpacking 8%, filtering 7%, reading block files 6%.

Parallel tasks each build their own table of a broadcast. Sharing one would need probes without scratch arrays, and saves no elapsed time on two cores.

| Audit | Wide-area round trips |
|---|---|
| Trial balance, totals, dormant accounts | 2: the snapshot, and the tasks |
| Flows, exposure, high risk | 3: also one broadcast or repartition |

A follower adds one to its leader. It used to make one per group, each when its scan got there, and now makes them together.

**The high-risk audit misses.** It needs only about 220,000 of the rows, and PostgreSQL takes 143 ms. Three round trips alone are 141 ms here, so no
operator can reach the target. Its second stage still scans all rows, in about 55 ms. Decoding only the matches might save most of that. Starting the tasks
at a guessed timestamp would save a trip, but would push the leaders' clocks ahead of the tellers'. Neither was built.

## Each site's own copy

A `Replica Scan` is the ordinary range scan over all suffixes, so it uses blocks where the node has a copy, and rows from the site's copy otherwise.
A broadcast inside each site would give the other nodes blocks' speed too, but needs a stage per site.

With the 200,000 parties of `muro skew --rows 2000000` copied to all five sites, the unforced join sent 1.2 KB instead of 2.9 MB. It took 280 to 417 ms
instead of about 180, on a machine whose load average rose from 24 to 60 meanwhile. Each copy also makes a trip to its leader first, so it may be slower on an idle one too.

## A slow node

Row rates found a node that was slowed tenfold only late. Each node now reports the share of a core that its tasks got while they
had work, and silence counts as none. Times of the join relative to an undisturbed one:

| | 7 nodes, 24 million rows | 16 nodes, 48 million rows |
|---|---|---|
| By row rates | 3.14 | 1.67, on a busy machine |
| By CPU share | 1.74; 1.78 | 1.56 |

**That still misses 1.5.** A restart costs the 0.2 before the slowdown, n / (n − 1) for the new attempt, and about 0.3 s to detect and restart. That is 1.27 plus
0.3 s on 16 nodes, so a join of over 1.5 s should meet the target; none was run. [Helpers](skew-splitting.md) were the other attempt. Redoing only the slow
partition needs every producer to keep its pages, and the slow node's own unsent pages would still hold up all others.

On 16 nodes, six of ten restarts, the warm-up included, were for a node that had not been slowed. On seven nodes such restarts came only in the warm-up,
while blocks were built. One run took 10 s, and the slowed node caused only four restarts in five runs. I take it that a false restart had used up the only
one. A query may now restart twice, for the slowest node first; that was not measured.

## The interest run

With 25,000 accounts on four sites, 5.4 of its 6.5 s were three statements that each read 256 KiB per round trip, one group after another.

| ms, single runs | Insert the postings | Sum | Update | Commit |
|---|---|---|---|---|
| Before | 2,144 | 1,441 | 1,803 | 1,092 |
| All groups in each round | 1,142 | 437 | 646 | 847 |
| The same with 100,000 accounts | 4,631 | 1,615 | 2,752 | 3,068 |

**With 100,000 accounts, clients give up on their transfers.** The run reads every balance in its first statement, so serializability keeps transfers out until it
commits, at about 110 µs per account. Larger batches of constraint checks would save a sixth, by arithmetic. Only running the statements at the data, or a
transaction per group, would change the order of magnitude.

A scan below that update wrote blocks in which every key was changed, and the next scan rebuilt them: 158, 190 and 275 ms in a row against 55.
Such blocks are no longer kept, and it takes 98 to 174 ms on another machine. It still reads the store, so the factor grows with the rows per node.

## Predictions

The earlier errors of 25 and 29% were from a busy machine. On an idle one they were 7% for time and 27% for bytes, with 44 of 50 plans within 1.2x in single
executions. A task's fixed bytes rose from 2,400 to 3,300, fitted on the same queries, which gave 11%. The five plans that miss are two selective audits at the
head office and three exposure joins.

With 2 billion postings, one audit's Bloom filter sent twice the bytes that it saved. The planner now prices the merge at the gateway, and the filter's copy to each site. A microbenchmark on a shared machine took 104 to 129 ns to collect a key and 121 ns to merge it.
For 41 sites and 3 million keys, the model then gives 218 MB and 1.2 s with a filter, against 117 MB and 0.31 s without, and chooses none. For 300,000 keys it keeps the filter, at 23 MB against 66. These plans were not run.
Beside the tellers on 41 sites, audits still took 8 to 18 times their predicted time at 9e4a611e.
