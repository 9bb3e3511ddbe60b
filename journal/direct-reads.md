# Reads on the session's thread

## Problem

At aa2b1cf a balance read took 69 µs of CPU at 10,000/s, against 22 µs for a minimal Java server. The hand-off to the node
loop and back was 24 µs of that. A region is split over its site's two nodes, so half of the home reads also hopped, with
five wake-ups each. Recent transactions took two rounds.

The figures are from 8-core virtual machines (AMD EPYC) on busy hosts, with each measured node pinned to two cores and a
polling C client. They are single runs unless stated. The same build varied by 25% between two such machines, so compare
only within a row. The bank has 215,000 accounts with scattered identifiers and 2 million history rows. Keys are uniform.

## The protocol

| Option | Outcome |
|---|---|
| A lock that the node loop holds during each task | An earlier prototype. 17% of reads found it busy. |
| Publish an immutable state after each batch, and read at its timestamp | Not built. Its timestamp lies below all unapplied commits, so two busy groups on one node never share one, and a parent and its history often lie in two groups. |
| Publish the pending keys, read only newest versions, and validate afterwards | Chosen. |

Freshness does not depend on when the loop publishes. A write stays pending until the store has it, and a newest version
above the timestamp sends the read to the loop. So a direct read never reads history, and needs no view.

Three races were found on paper:

- The pending keys must be checked after the timestamp is chosen from all groups, not group by group.
- Raft sends `TimeoutNow` before the state machine hears of the loss, and a freeze is not announced at all. The lease check
  therefore reads Raft's and the replica's own fields, and not a published copy.
- A read admitted under an expired read lease could validate under the next one. A gap between leases now ends the epoch.

`DirectReadTest` preempts the caller between the steps for up to 4 s. Removing the lease check, the pending check, the
version check or the epoch each failed it. Renewing the permit during a split did not, so that got a scenario of its own,
which fails without the check.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| Direct reads | Balance at 10,000/s, both loops | 90 µs, p50 0.37 ms | 51 µs, p50 0.09 ms |
| Rows travel with their index scan | Recent transactions at the neighbor, gateway's two loops | 283 µs, p50 1.4 ms | 228 µs, p50 0.96 ms |
| Direct calls | Balance at the neighbor, 10,000/s, both nodes | 161 µs | 113 µs |
| | Recent transactions there, 3,000/s, both nodes | 533 µs | 333 µs |
| Lock-free row cache on huge pages | Its lookups in the session loop's profile, for the rows of recent transactions | 8.8% | 2.8% |
| Point queries without operators | Allocation per balance; session loop in three windows | 6.8 KB; 53, 52, 47 µs | 4.5 KB; 47, 47, 52 µs |
| Timestamps without a regular expression | Parameter decoding in the session loop's profile | 2.2% | 1.0% |
| Samples reported at the tick | Their wake-ups in a read-only profile | 4% of the session loop, and about half of the node loop | Not timed alone |
| Hint segments before learned hints | The learned table in that profile | 2.9% | Not timed alone |
| Row comparisons as bounds | Rows read for a page of two | Every earlier row with the first column's value | 2 |

## Result

A balance read at its leaseholder, at 10,000/s and with no other load, takes 34 and 38 µs of the whole node on two machines.
The target was 40 µs; the goal of 30 is missed. At the neighbor it takes 94 and 101 µs of both nodes.
[tail-latency.md](tail-latency.md) has the mixed load.

Point reads per second on one pinned core, in three alternating runs:

| | Clients tried | Best of each run | Median |
|---|---|---|---|
| Muro, after 50 s of warm-up | 8, 32, 64 | 46,766; 53,337; 51,065 | 51,065 |
| PostgreSQL 18.6, serializable, `shared_buffers=1GB` | 4, 8, 16 | 22,852; 17,413; 22,798 | 22,798 |

```sh
pgbench -i -s 10
taskset -c 4-7 pgbench -n -S -M prepared -c CLIENTS -j 4 -T 5    # the server is on core 0
```

That is 2.2 times PostgreSQL. The target was 2; the goal of 3 is missed. The minimal server answered 110,000/s to the C client.

A repeat with batch priority gave medians of 48,643 and 18,517. An 8 s window at 10,000/s followed each series: 35 µs per read
with a p99 of 1.4 ms, then 40 µs with 219 ms. That stall is unexplained. Its window had an old collection and 260 ms of stolen time.

## The hop

Options for the gateway's side:

| Option | Outcome |
|---|---|
| Ship the plan to the neighbor | It needs a thread there, since SQL can't run on the node loop: two more wake-ups. |
| Resume the session on the node loop | Saves one wake-up of five, and a slow statement would cost the leases. |
| Session loop to session loop | It would move the neighbor's store reads to the thread that is already the busier one. |
| Session loop to the neighbor's node loop | Chosen: three wake-ups, on the existing port and certificates. |

The neighbor answers at once or declines, so the calls need no identifiers, retries or routing errors.

## The row cache

I first striped it 64 ways with monitors. Compact object headers make a once-contended monitor a table lookup, and a hit
took five cache misses: stripe, slot, buffer, its session and the entry. On these machines a miss with its nested page walk
costs close to 1 µs. Now a bucket's cache line holds the version and the slots, and one account's rows lie together.

## Cold reads

RocksDB's block cache tier alone would send every page cache hit to a pool, and that hand-off costs more than the read.
So durations decide. My first version went cold on a saturated node, because preempted reads are slow too. The pool then
took about 20 µs per operation, and its views did not fill the row cache, so the node stayed cold. Now the thread's own
`read_bytes` must confirm it, and the pool runs the same direct read. It has not been timed on a slow disk.

## Wrong guess

I expected compiled statements to be the second largest gain. The operators were 3 µs of a balance read, and system calls
are half of it. So only point queries are compiled. Index ranges and lookup joins spend their time in the store: a first
read of ten transactions takes about 200 µs, a third in the reverse seek and a third in ten gets.

## Pending keys and cached scans

In a hot node's profile at payday's peak, the skip list of pending keys took 3.8% of all CPU time, over half of it in key
comparisons. Updates of cached scans took 0.9%.

Pending keys are now stored inline in one sorted array. A skip list remains for keys over 63 bytes, and for those beyond 512
per group. I didn't build a hash of key prefixes, because no prefix length suits every schema. A write now changes a cached
scan without decoding it; a million random writes gave the same bytes as the old code.

The table gives thread CPU time in throwaway single-threaded microbenchmarks, three alternating runs on a loaded machine.
A step on pending keys is one insertion, one removal and two lookups. Many sets exceed the CPU's caches.

| Case | Before, µs | After, µs |
|---|---|---|
| One set of 100 pending keys | 2.1, 1.6, 1.9 | 0.8, 0.5, 0.9 |
| One set of 2,000 | 4.6, 4.3, 4.1 | 4.1, 4.1, 3.9 |
| 1,000 sets of 100 | 24, 23, 22 | 5.7, 5.0, 4.5 |
| An insertion into a cached scan of 24 entries | 4.0, 4.2, 3.9 | 0.5, 0.7, 0.7 |

That insertion allocates 2.8 KB instead of 12.3 KB. Neither change was timed on a cluster or with a reader on another core,
so the effect on p99 is unknown. I also didn't measure how many keys are pending in a group at the peak.

## Left

- A hit copies the whole row twice, documents included.
- A customer with accounts makes one call per join level to a neighbor, unless the node has [mirrors](mirrors.md).
