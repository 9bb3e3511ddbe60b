# Reference rows in transactions that write

## Problem

The benchmark's `procedure` reads a fee from `products`. That took a shared lock at the head office and made its group a participant, so
a home transfer was 99 ms above its baseline at the median. Any write also revoked the leases of its whole group for over 0.5 s.

## Keeping the row unchanged until the commit

| Option | Verdict |
|---|---|
| Shared locks at the lease holder, which delay its answer to a revocation | Not built. It needs release messages, a sweep for dead gateways, and deadlock handling across two lock tables. |
| The leader leases single rows to gateways, and writers wait those out | Not built. Freshness needs a monotonic expiry that new leaders respect, which is the existing lease again. |
| The holder promises a timestamp 200 ms ahead, and the commit must stay at or below it | Chosen. The holder keeps one number. |

A read stamp already meant "below every later write", so a leader validates a leased read like one whose lock was lost. The holder waits out
its promise before it confirms a revocation. Raising its clock would be as safe, but would push the cluster's timestamps ahead of real time.

The leader's own site first seemed to need nothing. But a read-only participant replicates a prepare, and a table with copies at all sites has a distant
majority. So the leader grants itself a lease too.

## Revocation by key

A lease lists the keys that it excludes. A renewal can be lost, so the leader counts a key as excluded only if all unexpired leases exclude it.
The cost model still assumes that all reads need the written rows. Assuming a sixteenth or a quarter gave leases to regions with five commits a second, which
adds a round to each of their transfers.

## Result

3 x 1 nodes on one virtual machine of eight cores, one run each, `employer --transfer-form procedure --update-rate 2000 --home-payees`:
p50 / p99 above the baseline fell from 99 / 135 to 14 / 56 ms. In the simulator, all 200 reads of one row stay in the site while its neighbors get five writes a second.

With the promise and the commit's limit both removed, three tests of `LeasedReadTest` and both seeds of `leasedReadsOfWritersSurviveFaults` fail.

On 7 x 2 nodes, the median of a new `procedure` was still 61 ms above the baseline after 60 s, and 3.6 ms after about 90 s. The likely cause, seen on three sites, is that the allocator must first
cut the identity key's index into each node's range.
