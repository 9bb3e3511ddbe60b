# Mirrors and cache loads

## Problem

A region is split over its site's two nodes, so half of the home reads asked the other node. At payday's peak that was 10,300 calls a
second, each of which queued behind transfers on a node loop. Alone, such a balance read took 95 µs instead of 35, and a first read of
ten transactions took 200 µs. The aim was to halve the reads' CPU time below the SQL layer, and to keep home reads off the node loops.
[The manual](../docs/internals/caches.md) describes the result.

## Method

Three sites on separate virtual machines. The hot site has two nodes on two pinned cores each, and gets 20,400 operations/s.
Each run restarts from the same data directories. The last 25 s of each run have a profiler attached, which raises its p99.

```sh
bin/muro bench payday --profile bank --ids scattered --customers 88000 --accounts 220000 --history-rows 1460000 \
  --hot-site r01 --no-audits --rate 34000 --min-warm-up-seconds 45 --seconds 100 --dir D --site SITE --records R
```

These runs' records were not merged, so their answers were not checked. The checks are listed at the end.

## Options

| Option | Outcome |
|---|---|
| Make the neighbor a Raft learner | Not built. It would log, apply and compact each transfer a second time in the busiest site. |
| Invalidate cached rows | Not built. An account is written two thirds as often as the neighbor reads its balance, and more often than it reads its history. I estimated hit rates of 60% and 30%. |
| Fill the cache from the call's answer | Not built. That answer races with the stream of writes. The poll carries the misses instead, at the price of a second, cached read. |
| Make a new leader wait out the lease | Not built. It would add to every failover. The lease is reserved inside Raft's instead. |
| Stream pending keys, then versions, by long poll | Chosen. One outstanding poll gives order, acknowledgement and batching. |

## Result

One build with both mechanisms off and on, alternately. The cores are both nodes' over 25 s at the peak.

| | Off | On |
|---|---|---|
| Calls to the neighbor per second | 10,317; 10,322; 10,300 | 157; 158; 164 |
| Home read p50, ms | 0.3, 0.4, 0.3 | 0.1, 0.1, 0.2 |
| Home read p99, ms | 21, 50, 14 | 11, 3.7, 8.7 |
| Home transfer p50, ms | 25.6, 25.3, 33.6 | 26.4, 25.8, 26.1 |
| Home transfer p99, ms | 87, 66, 79 | 65, 49, 53 |
| Cores | 2.66, 2.99, 3.23 | 2.71, 2.67, 2.83 |
| Cores stolen from the machine | 0.01, 0.01, 0.06 | 0.05, 0.10, 0.37 |
| Allocation, MB/s | 543, 543, 546 | 455, 468, 499 |
| Reads below the SQL layer in the profile, µs per operation | 25.1, 27.6, 23.7 | 20.2, 18.7, 19.0 |

**The aim of half is missed: the reads' CPU time fell by a quarter.** The ranges of the total overlap. Latency gained more than CPU.

My wrong guess was that a call costs 60 µs under load too. At the peak calls share system calls, and cost about 24 µs each. The remaining ones
travel alone and cost 130 µs. `Mirror` still prices a call at 60 µs, since it decides about low rates.

Of the remaining 19 µs, 11 are hints, keys, lookups and decoding, in a flat profile led by misses of the processor's cache. The mirrors' upkeep takes 3,
and the rest is mostly reads for other sites. Between 1% and 2% of the home reads still meet a pending write and use a node loop.

## Each change

Single runs of successive commits, so other changes came in between. The counts are robust; the times are not.

| Change | Measure | Before | After |
|---|---|---|---|
| Mirrors of a leader | Calls per second | 10,300 | 1,630 |
| Mirrors of a read lease holder, for `products` | Calls per second | 1,630 | 750 |
| Cache loads | Mirror misses per second | 520 | 210 |
| Entries grow in place, and scans stay short | Mirror misses per second | 210 | 1 |
| Loads, without mirrors | Reads below the SQL layer, µs | 23.7 to 27.6 | 24.9 |
| Mirrors, without loads | The same | 23.7 to 27.6 | 22.2 |
| A round prefetches its entries | Reading the rows of an index scan, share of CPU | 1.4% | 0.9%, 0.9%, 1.0% |
| Pending keys in fixed slots, then encoded once per search | Their share of CPU | 1.5% | 1.5% to 1.7%, then 1.6% |

The two changes to pending keys gained nothing but room for 4,096 keys instead of 512. The samples only moved to the next instruction that
touches a cache line which the other core has written.

Loads first left 210 misses a second. Each posting appended a longer copy of its account's scan to the ring, about 6 MB/s in all by my estimate,
which evicted the rarely read accounts within two minutes.

Not timed: reading below unapplied writes, dropping only a deleted range from the cache, loading the standby's cache, and the longer polling
interval of shipped reads.

## Mistakes

- A mirror did not update a scan that it had received before any lookup of that prefix length. That could have been a stale answer. I found it
  while writing the loads; the simulated bank's fresh reads are all point reads. It now has a scenario.
- Two scenarios first passed without the check that they were written for, because the lease was revoked or too old at that moment.
- On 41 sites, hints of three million accounts were loaded again at the peak. Sixteen misses marked a first load as incomplete, and hash
  collisions should supply those within seconds there. Now only keys without any hint count. That run was not repeated before this entry.

## Checks

Removing any of 13 checks fails `MirrorTest`. Among them are the wait before an apply, the reservation, each revocation, the end of the epoch between two
leases, and the load's filter of written keys. `BankSimulationTest` passed 230 further seeds with mirrors, 150 of them also with row caches and frequent loads.

A build that mirrors and loads at once passed `muro bench hot-keys` and 150 s of `muro check --seed 7` on 3 × 2 local nodes.
Sites of more than two nodes have not been run.
