# The teller path

## Problem

Payday's peak puts 20,400 operations/s on one site of two 2-core nodes. At 5040d9b one leader served the hot region and
was close to its limit at 6,100/s. A profile of a leader showed RocksDB reads and writes as half of the node loop, and a
third of the node in the sessions' threads, much of it in waking them.

All figures are from virtual machines with 32 AMD EPYC threads. "Idle" means that nothing else ran. The idle runs use the
`small` profile with scattered identifiers and one million history rows, and each is a single run.

## The machine

Sleeping and waking is what costs most on it. The same node loop took:

| Operations/s per node | Share of a core | Per operation |
|---|---|---|
| 570 | 29% | 500 µs |
| 3,060 | 71% | 230 µs |
| 5,100 | 82% | 160 µs |
| 10,200 | 74% | 73 µs, after the write-behind store |

So a loop that looks 70% busy has room for three times the load, and only a run at saturation shows a gain. One
`write` to a client, which wakes the client's thread, took about 30 µs. A home read makes six to eight such wake-ups and
has a median of 0.8 to 1.0 ms. The client's timer is late by 0.5 to 1.4 ms at p99 with the machine 60% idle, and the
emulator's by about 1 ms. That leaves no room for a p99 of 2 ms here. It is a roofline of this machine, not of the design.

## Changes

They were not timed one by one on an idle machine. The shares are from profiles of a 3 × 2 cluster on a busy one.

| Change | Evidence by itself |
|---|---|
| Row cache outside the heap, for point reads and short prefix scans, updated in place | Store reads for snapshots fell from 12.5% of a leader to about 6%, with a cache that was still filling |
| Sessions carried by the thread that polls their sockets ([sql-port-io.md](sql-port-io.md)) | Carriers and pollers were 30% of the hot node; the session loop is 23 to 24% |
| One message of appends per millisecond, and rare lone commit messages | Socket writes and TLS were 6.7% of the node; at saturation they are 3.4%. Natural batching explains part of that |
| Generated record codecs | Codecs were 9% of the saturated loop, and under 4% afterwards |
| Fixed young generation | Under a backlog G1 shrank it to 16 MiB and paused 10 ms in every 70 |
| Tenuring threshold 1 | A collection copied 10 MB, of which 1.3 MB were new. Pauses on the idle machine stayed at 5 to 10 ms |
| BoringSSL, huge pages, short time slices for foreground threads, word-wise key comparison | No gain shown by itself |
| Deltas, spreading a region over a site's nodes, write-behind | See [deltas](deltas-and-escrow.md), [balancing](node-balancing.md) and [the write path](write-path.md) |

| Idle machine | Home read p50 / p99 at 10,200/s | At 20,400/s | At 34,000/s |
|---|---|---|---|
| 7920f95: cache, session loop, batching, deltas, spreading | 1.2 / 14.7 ms | 1.3 / 384 ms | The hot site saturates at about 16,500/s |
| f49e16c's changes: also codecs, young generation, column blocks, write-behind | 1.0 / 7.8 ms | 1.1 / 58 ms | Sustained; 8.7 / 601 ms |

## Collectors

One site each, in one cluster, made hot in turn at 17,000/s. The host was noisy, and the sites differ in follower duty.

| Collector | Pauses | Busiest node | Home read p99 of four 5 s windows |
|---|---|---|---|
| G1, tenuring threshold 2 | 6 to 13 ms every 1.5 s | 1.51 cores | 15 to 96 ms |
| ZGC | Not logged | 1.59 | 22 to 246 ms |
| Generational Shenandoah | Under 0.5 ms | 1.64 | 30 to 61 ms |
| Parallel | 4 to 5 ms every 1.5 s | 1.34 | 32 to 110 ms |

I expected a concurrent collector to remove the tail, and it did not: at that load the tail was queueing. G1 stays, because
a full collection of Parallel could outlast a lease. Repeat this at a load that leaves the loop idle half of the time.

## Hints

The `bank` profile has 7.2 million global keys. At 35 bytes each they did not fit, and every node would have scanned the
indexes for itself: 590 million rows at one leader. Immutable segments take 3.5 bytes plus the suffix, and travel down a
tree of nearest nodes. A filter per group would be eight times smaller, but a transfer needs the exact suffix at the
gateway to commit in one round. Thirty million accounts will need the segments divided among a site's nodes.

## 82 nodes on one machine

With rare pings an idle node takes 0.03 cores. The `bank` profile, with 2 million history rows, starts in 75 s and loads
in 135 s. But at 12,000/s it had not converged after 220 s, with all 32 threads busy: 82 JVMs compile the same code, the
regions move from one node eight at a time, and a lightly loaded node pays for a wake-up per message. At 28,000/s it
answered 16,500/s. Every answer was right.

## Not tried

- An ahead-of-time cache. A cold cluster needs 15 to 50 s under load before it keeps up.
- Serving a local read on the session's thread, and fetching an index's rows in the round that scans it. Profiles suggest
  5% and 3% of the saturated loop.
- Admission control. Overload fills the clients' queues; it caused 57P03 only in cold clusters.

## Open

`hot-keys` at 10,200/s falls seconds behind with idle processors, so transactions wait for each other. The cause is not
found. Its transfers drain small accounts, and a declined delta holds up later ones for a commit round.
