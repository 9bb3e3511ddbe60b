# Warming up a node's code

## Problem

A restarted site kept up with 20,400 operations/s only after 45 s. A standby has never run the code of a leader.

## Options

One node on two cores with 73,000 accounts gets the teller mix at 10,000/s as soon as `cluster start` returns, in three bursts of 4 s of requests.
The options ran alternately, twice each, with 2 to 6% steal.

| | Start, s | First burst: answered per second | Its read p99, s | Its µs per operation | Second burst's read p99, ms |
|---|---|---|---|---|---|
| Nothing (five runs) | 11 to 16 | 3,000 to 3,600 | 7.5 to 10.6 | 540 to 663 | 295 to 1,421 |
| JDK 25's AOT cache, trained on this very load | 10, 11 | 3,600, 4,000 | 7.5, 6.7 | 550, 490 | 1,490, 1,346 |
| A scratch cluster in the process (chosen) | 57, 59 | 10,000, 9,200 | 0.5, 1.0 | 189, 213 | 7, 22 |

The AOT cache holds classes and profiles but no compiled code, and the compiler's time is what is missing.

A schema in the real cluster was rejected on paper: it would show in the catalog, need the other sites, and never make a standby lead. The scratch cluster
has four real nodes in three sites, so the process runs Raft's leader and follower, TLS, two-phase commits and shipped reads with the production classes.
Simulated disks and sockets would have taught the compiler the wrong receivers.

## Costs

- The process had 250 MB more resident memory after the start, and about ten more threads. How much of that the compiled code would take anyway was not measured.
- Every observed warm-up ran to its limit of 45 s, and the compiler still took 0.3 to 0.5 cores under the real load.
- It warms no data. With 732,000 accounts per region and a build without resident spans, a peak that began 10 s after the start still missed 29% of its operations, with most reads at the mirror missing its cache.
- Clients that arrive at once would compete with it, so their 201st statement ends it. A load balancer should wait for `/ready`.
