# Deltas and escrow

## Problem

A row that cross-group transactions wrote stayed locked from the prepare until the outcome, so it committed about ten
times a second. At payday, salaries had a p99 of 250 to 1,100 ms above the network baseline. The insert of a ledger row
also share-locked its account, so even commuting updates would have waited for each other's foreign-key checks.

## Where committed deltas wait

A cross-group delta gets its timestamp when it resolves, possibly below deltas that have already committed. The first
two options were rejected by arithmetic, not built.

| Option | Verdict |
|---|---|
| Operands in the store, folded by readers | Every reader, cache and column block would have to fold. |
| Write the version at once, and repair the versions above it | At 4,000/s and 50 ms of disorder, 200 rewrites for each resolution. |
| Queue the delta in the group's records until its key has no prepare at or below its timestamp | Chosen. Each version is written once, in order. A snapshot that could see the delta waits for that prepare anyway. |

Two consequences were not obvious. An *abort* releases queued deltas, so its log entry has results that a locked read
must see. And the store alone no longer shows that a key has a newer commit, so a freshness check must look at the
prepares too.

## Admission

Solving each `CHECK` for the column would give intervals, but also a second evaluator with its own overflow rules.
Instead the ordinary compiled expressions run at the corners of the box of possible values, which suffices for
conditions that are convex in each column. A delta that is not admitted asks for the write lock. That reuses the lock
table's fairness and gives an exact answer, at the price of draining the row for one commit round.

A commit that is blocked for 400 ms locks its keys before it prepares again. That step has to reserve deltas as
deltas: write locks would turn one slow reader into a queue of hundreds of transfers at ten a second.

## Reads of a hot row

Virtual time, `DeltaTest`: 2,000 transfers a second from one account, a third of them with a commit round of 160 ms.

| Change | Longest read |
|---|---|
| Pick the timestamp on arrival, and raise it to the commits of the prepares that were present | 203 ms |
| Ignore a prepare that was decided after the read arrived; the gateway reports how long it held each vote | Under 168 ms |

The first guess was 180 ms; it forgot the replication of the outcome. Two more changes remove waits on ordinary rows:

| Change | Wait before, by the protocol | Measured after |
|---|---|---|
| Serve a prepare's writes once its outcome is appended | 20 ms after every cross-group commit | Under 2 ms |
| Ask a gateway in the same site, and read below its undecided prepare | The rest of the commit round | Under 2 ms |

The last one does not move a p99. With 73,000 accounts at Zipf 0.6 and 360 transfers a second to other regions, about
0.17% of the hot site's balance reads meet such a prepare. That is computed, not measured. It was kept for the p99.9.

Not built: followers that acknowledge straight to the coordinator, and foreign-key checks under read leases.
`TellerRoundTripTest` shows every form of transfer within 6 ms of its baseline without them.

## Planted bugs

Twelve runs of `BankSimulationTest` each.

| Bug | Runs that failed | Scripted test |
|---|---|---|
| A one-group delta bypasses the queue | 12 | |
| Admission ignores pending deltas | 12 | |
| An abort has no results for locked reads | 12 | |
| A read applies queued deltas above its timestamp | 12 | |
| A new leader does not rebuild escrow | 0 | `DeltaTest` fails |
| A read treats every prepare as decided after its arrival | 0 | None did; `DeltaTest` got one that does |

## Real clusters

These ran on 22 cores that other jobs kept at a load of 40 to 80, so latencies mean nothing and CPU times are high and
noisy. Three sites 20 ms apart, one node each; three runs of 6 s after 30 s of warm-up.

| pgbench 15 | Rate | Node loop of the leader | Of a follower |
|---|---|---|---|
| Pipelined transfers in one group, with deltas | 2,400/s | 173–225 µs | 110–149 µs |
| Also: no read for an inserted key, one read for a delta, a fast path in the lock table | 2,400/s | 160–191 µs | 104–120 µs |
| Also the row cache, in a run with shorter queues and so smaller batches | 2,400/s | 217–256 µs | 139–171 µs |
| TPC-B, scale 10, 64 clients, nine runs on those three builds | 1,122–1,455/s, no retries | 276–424 µs | 127–241 µs |

**The target of a third of a core, 139 µs, is missed on that machine.** In the last transfer profile the leader's loop
spent 24% in the store's write (11 keys a transfer), 17% in TLS and socket writes and 16% in store reads. Locks, escrow
and the filter of pending keys together took under 10%. Writing the store from another thread is the next thing to try.
TPC-B's roofline is 64 clients / 20 ms = 3,200/s, less its seven client round trips.

**The employer account's target, 4,000/s within 25 ms of the baseline, is not shown.** On five nodes, `muro bench employer`
kept up with 2,400/s in one run, with a p99 about 1 s above the baseline, and fell behind in another and in both runs at
4,000/s. Every answer was right. The leader's profile was flat, with admission under 5% of the node loop, and the JIT
compiler used more CPU than that loop. It has not been run on an idle machine.
