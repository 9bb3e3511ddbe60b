# Failover time, and one deadline per statement

## Problem

Other sites were served again 1.5 to 2.3 s after a silent loss, and 57P03 took up to 7 s.

## Failover

Three waits overlap, so all had to fall together. They were changed in one step, and not measured one by one.

| Wait | Before | Now |
|---|---|---|
| Election timeout, from a lease of 1,000 and now 800 ms | 1,140 ms | 910 ms |
| The new leader's wait for the ceiling | Up to 1.6 s | Up to 1.2 s |
| Release of a lost gateway's locks | 1.2–1.5 s | 0.85–1.15 s |

`muro check --seed 10` on 3 × 2 nodes then showed 1.18 to 1.66 s for six faults of one site, and 2.02 s for a seventh.
There, the times suggest that a read was rejected by the successor, which had no lease yet, and then tried the voters in
turn, including the lost one. Calls now skip a silent voter. My first version also skipped a silent *leader*, so one lost
message made a healthy group unavailable; `CommitFaultTest` caught that.

After that, in two runs at load averages of 61 and 73, the last stalled probe at a healthy site succeeded 1.24 to 1.63 s
after the start of ten faults (two others took less). Three were above 1.5 s. The figure includes the
probe's own commit. The report's "longest outage" was up to 1.94 s, since it starts with the call, which may precede the
fault. `muro bench outage --fault pause` gave 1.37 s, against 1.64 s before, in one run each. The floor is the election
timeout plus three round trips for the pre-vote, the vote and the first entry, and then the client's own.

Under the same load, a five-site `payday` changed no leader in its last 8 minutes.

Not changed: the new leader of a group with read leases holds writes for 1.1 s after its election.

### A lease of 500 ms

To reach 1 s, I tried a lease of 500 ms, a promise of 556, an election timeout of 570, campaigns of 275 to 495, a ceiling
lead of 500 to 750, a lock probe of 200 + 250, and 500 for a silent peer. The versions alternated on two 8-core virtual
machines, each with a whole 3 × 1 cluster: `muro bench outage --rate 4000 --no-audits --seconds 36 --outage-seconds 14`.

| Served again after, in s | Lease of 800 ms | 500 ms |
|---|---|---|
| Pause: other sites | 1.53, 1.33 | 1.17, 1.27 |
| Pause: the site's own clients | 7.23, 1.54 | 1.92, 1.99 |
| Kill: other sites | 1.38, 1.17 | 1.06, 1.11 |
| Kill: the site's own clients | 1.82, 1.38 | 1.43, 1.36 |

In the run of 7.23 s, a node refused transactions as overloaded. The shorter lease gains 0.2 s and still misses 1 s. It
would double the ceiling entries of idle groups, and turn a stall of 0.5 s into an election, so I kept 800 ms.

## The deadline

Timeouts belonged to a transaction or a snapshot, so each retry, catalog fetch or shipped read could start another. The
session's thread now owns one budget, which every batch restarts.

A hard limit of 5 s from the start would fail every long audit that meets a failover at that moment. So the limit applies
once a stall has lasted longer than a failover, or the majority is known to be unreachable.

Lock holders that each wait 0.6 s for a lost group add up for those queued behind them. A group that was just refused is
now refused after 0.1 s.

## The age of a restarted replica

It was dated by wall clocks, which P6 does not allow. Asking a neighbor for a proof fails because the neighbor has no copy
of the group. Instead each proof is saved with readings of the uptime of up to three machines. Linux's monotonic clock
outlasts a process, so the restart of a lone node needs no neighbor. The price: a cut-off site that loses power entirely
serves no stale reads.

## Former voters

`FormerVoterTest` confirmed the suspected revival: two lease holders for one key. Recovery accepted answers from "all
voters" of an obsolete configuration. It now asks nodes outside the group. A record of each move in the system group's log
would need no assumption about them, but every full restart would then wait for that group; it was not built.

## One retry policy

The three predicates that refused a call are now the pure function `RetryPolicy.decide`. Writing its table showed three ways to be late
while every node is reachable, as after `old-majority`:

1. The deadline applied only between 4.2 s and 5 s of a statement's age, so a call with no retry in that window lost it.
2. A statement that waited 3.4 s for the lock of a stalled transaction then began its own 3.4 s at the same group. The node now remembers
   since when all its attempts at a group have failed (`GroupOutages`), and that counts towards the deadline.
3. A wait for a prepare whose other group had no leader was never refused, until any node became unreachable; then all such waits failed
   at once. A known outage now counts like an unreachable node.

Which of them caused the refusals after 5.9 to 8.1 s in `promise-check.md` is not established; the third fits their arrival within 40 ms.
Refusing at once during a known outage was rejected: statements that arrive shortly before it ends would fail instead of wait.

## Snapshots beside a stuck prepare

A fixed snapshot waited for every prepare of a group, so one undecidable commit made the whole group unreadable. Marking the rows of each
old prepare as unavailable would fail audits during an ordinary failover. But a commit's timestamp is the highest of its prepares, so a
snapshot above the prepares of all participants is fresh whatever the outcome. Only if a participant does not answer are the commit's
rows unavailable.
