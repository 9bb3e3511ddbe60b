# Ordered sequences

**Problem.** Values [did not ascend across nodes](bugs/sequence-order-across-nodes.md). A node can know of another's last value only by a message that
it sends after its call begins, so the roofline is one round trip per statement to one place, and none in that place's site.

## Where the values come from

| Option | Trips per statement | Verdict |
|---|---|---|
| A commit per value | A lock, a commit and its replication, per value | Measured earlier: 27 values/s. |
| A new request in the group's Raft leader, under its lease | One | Not built. Transfers, splits and merges would each have to hand over the position, or leave gaps. |
| A timed lease of the sequence's own | One | Not built. A failover would wait for two leases, and order would depend on another timer. |
| A lease identifier in the stored counter, checked by a fresh read for each batch | One, plus a local read | Chosen. |

The read begins after the batch has arrived. A successor issues values only after its commit, which every later read sees, so order follows from
the freshness of reads alone. The group's leadership only says where that read is local. A successor asks the previous holder for its last
value, which covers every kind of move with one message. `setval` is an ordinary write that removes the lease.

Each counter has a key space of its own, derived from its identifier, so it is a family. Requests are sampled as locking reads. The allocator
needed no new rule: in `OrderedSequenceTest` two sequences end up at their two sites.

## One round per statement

Fetching ahead by guesses, and returning the rest, leaves gaps whenever sessions overlap. So a statement spools its source rows, counts the calls that
they will reach, including those under `CASE` and `COALESCE`, and fetches exactly those. It does not if a volatile routine runs between the calls, since a
value must not precede a lock that was taken before its call.

For the same reason a replay does not keep its values: it could lose a lock, and then commit 5 after the next holder's 6. It returns them, which succeeds unless a later one is in use.

## What failed

- A gateway first repeated a slow request as soon as the leader changed. The former leader still answered it, and 2 of 3 seeds without faults had gaps of 3 and 83 values.
  It now waits while the former leader is reachable.
- A former leader with queued requests took the lease back from its successor, repeatedly. Calls stalled for over 4 s, and 5 of 16 seeds had gaps. Only the leader now starts an acquisition.
- `RESTART` relied on the catalog's lease, which covers only changes that have returned. Before that, one node issued values of the new counter and another of the old,
  and values descended in 8 of about 320 new seeds. The commit now fences the old counter's key, and the leaseholder's read and `setval` carry the caller's catalog version
  (`AlteredSequenceTest`). A version key beside the counter would have done the same, with a new stored format.
- One message in flight per node would batch best, but a caller that just missed it waits two round trips. Callers share only an unsent message.

## Cost

`muro bench payday --profile demo --transfer-form procedure --seconds 18 --sequence-cache N`, alternately on one cluster: five sites 29 to 74 ms apart, with nodes,
emulator and client on four shared cores. Every answer was right. Home transfers of all sites, in ms:

| Pair | `CACHE 100`: p50, p99 | `CACHE 1`: p50, p99 |
|---|---|---|
| 1 | 77, 209 | 171, 320 |
| 2 | 113, 197 | 167, 275 |
| 3 | 109, 164 | 165, 279 |

In pairs 2 and 3, order costs 54 and 56 ms at the median, about one round trip. The runs were too short for the allocator to follow the peak, and the sequence stayed at the head office.
The ordered runs also left the newest range of the key's index at one site, which is the likely reason why the later cached runs are slower than the first. So pair 1 probably shows the
second cost: all sites insert at one end of a global index. The rate that one leaseholder can serve was not measured.
