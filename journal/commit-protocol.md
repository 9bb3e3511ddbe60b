# Commit protocol: validated locks, attempts that are never resent

## Problem

The allocator splits groups and moves leaders while tellers run, and a leader's locks are in memory. If a commit needed
its locks to have survived, every layout change would abort the interactive transactions in that group. A commit whose
answer is lost must also never be applied twice or be reported as failed when it was applied.

## Lost locks

| Option | Verdict |
|---|---|
| Abort when the locks are gone | Simplest. Not built: each split and leader change would reach clients as 40001. |
| Replicate locks | Not built: a wide-area trip per locked read. |
| Send the read set with the commit; relock and check for newer versions if the locks are gone | Chosen. |

Locks then matter only for progress. A wound needs no tombstone, and a wrong guess that a gateway is dead is harmless. A
read of an unreplicated write can't be revalidated under another leader, so it still aborts.

## Lost answers

Resending a commit needs a store lookup in every commit to find duplicates, and a rejection of the second copy says
nothing about a delayed first one. Instead the gateway asks the group for the outcome, and the group refuses durably if
it has none. The gateway then commits again under a new identifier. Refusals are rare and are kept in memory, so the
normal path reads nothing. It writes one outcome record per commit.

## When to wound

Priority is the time of the first request, which is not the order of arrival at a hot row. Simulator, 2,000 interactive
transactions at 400/s, each reaching the hot row 0 to 3 ms after its first read and holding it for 1 ms:

| Wait before wounding | Aborted |
|---|---|
| 0 | 155 |
| 20 ms (chosen) | 0 |

The price is 20 ms for a deadlock of three or more, or across groups. Two holders that wait for each other in one group
are resolved at once, since lock upgrades make that case common.

## CPU

Three nodes in one JVM over loopback, with TLS, fsync and RocksDB, on a shared 32-core machine at a load of 18, with the
flight recorder on. The gateway was on the leader. Thread CPU of the leader's node loop, three runs:

| Operation | Per operation | Throughput |
|---|---|---|
| Key in a 20,000-key `putIfAbsent` commit | 9.3 to 10.1 µs | 88,000 to 97,000/s |
| Point read, random among 400,000 keys | 26 to 27 µs | 35,000 to 38,000/s |
| Transfer: two locked reads, six writes, two conditions | 273 to 287 µs | 3,400 to 3,500/s |
| Update of one hot row, 64 clients | 195 to 227 µs | 4,200 to 5,000/s |

The profile was flat in Java. Of 516 native samples, 326 were RocksDB gets and 96 were writes. Each written key is read
twice on the leader, under its lock and again at apply, so a cache of newest versions is the next thing to try.

## Not done

A row that cross-group transactions write stays locked for the remote read, the prepare and its replication, about 110 ms
at the benchmark's mean distance. Commuting deltas and shipping statements with the prepare would remove that.
Both came later; see [deltas and escrow](deltas-and-escrow.md).
