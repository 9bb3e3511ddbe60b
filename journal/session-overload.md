# Overload at the session loop

## Problem

[Admission control](admission-control.md) watched the node loop, but the tellers' mix saturates the session loop first. A request waited in that loop's queue before it asked for a permit.
So at three times the capacity on 8,000 connections, c18afc5e refused 0.1%, every request waited for 0.3 to 4.8 s, and throughput fell by 40%.

The aim was to serve 90% of the capacity with a p99 under 100 ms, and to refuse the rest within 50 ms.

## The limit: both cannot be had

The first design refused up to four requests for each that it started, so that all refusals would be prompt. One node with two cores and a capacity of 23,000/s got 69,000/s on 5,000 connections.
It **served 8,300/s**, and refused 24,000 to 29,000/s, still too few to keep up. The machine was shared, so these are rough figures from one run. A profile of the loop and its assistant gave:

| Per request, served or refused | µs |
|---|---|
| `write`, with the loopback's delivery to the client | 10 |
| `read` | 4 |
| `epoll_wait` and the selector's keys | 4 |
| All, on average | 39 |

I had guessed that a refusal costs a fifth of an average request. Its system calls alone cost 18 µs, and an average request costs about 60 µs of these threads.
Refusing twice the capacity within a tenth of the time allows 3 µs. So no cheaper path in Java would reach the aim, and none was built.

| Option | Verdict |
|---|---|
| Refuse promptly | Measured above: a third of the capacity is served. |
| Refuse in the loop itself, with a prepared answer and no session | Not built: it saves at most half of a refusal. It is also unsafe. pgjdbc sends `BEGIN` as a query of its own, and refusing only that would run the next statement with autocommit. |
| Refuse only expensive requests | Not built. It serves more operations by refusing all transfers, which no bank wants. |
| Close the excess connections | Not built. A login costs a hundred refusals. |
| Serve the newest, and give refusals a tenth of the time | Chosen. An overdue request keeps its connection until its refusal, which is the back-pressure. |

## Design

- The loop runs the tasks of open transactions first, then new transactions for a millisecond, and polls again. If open ones took longer, new ones get as long.
- `OverloadDetector` starts the shedding if at least 1,024 sessions wait, the oldest for 20 ms, and the backlog has not shrunk in 50 ms. A smaller queue sheds only after a wait of 1 s, since pgbench aborts on an error.
- While it sheds, the loop never starts a request that is older than 20 ms. If none is younger, it refuses the oldest and polls.
- A refusal passes through the session, and fails the first statement that needs a permit. So `BEGIN`, system views and `CALL muro.*` still work.
- Each priority has its own queue and detector. With one detector, a collector's pause would make the high priority overdue while the low one is shed.
- HTTP handlers had shared the default pool of virtual threads with jobs, which are not preempted. They now have platform threads.

The client's own queue matters as much. With a 5 s wait for a connection, every answer of an open-loop client is 5 s late, whatever the node does.
So `muro bench overload` now drops a request that gets no connection within 50 ms, and reports it as missed. That is a change of the instrument, and the latencies below don't include those requests.

## Results

**The aim is missed.** These are one run each of `overload --capacity 40000` on `deep`, on an idle machine, after a restart and 45 s of warm-up. The hot site's two nodes got 120,000/s for 24 s. Every answer was right.
The ranges are those of the four whole windows of 5 s.

| Build | Served/s | Their p99, ms | Refused/s | Their p99, s | Dropped by the pool/s | The loops' allocation stalls | p99 from 6 s after the end |
|---|---|---|---|---|---|---|---|
| 34c88377 without acb673b9 | 22,300 to 25,900 | 690 to 980 | 5,100 to 5,500 | 2.0 to 2.8 | About 91,000 | 3.3 s | 7 to 14 ms |
| 34c88377 | 23,200 to 30,600 | 550 to 1,520 | 5,700 to 6,100 | 2.0 to 2.6 | About 88,000 | 2.8 s | 17 to 83 ms, with further refusals |

That is 56 to 65% of the capacity, which was measured on 1,229 connections. c18afc5e was not run beside them, so no gain in throughput is shown. In the last 5 s window of the overload, which includes its end, only 15,000 to 16,000/s were served.
On a shared machine, `/health` took 1 to 620 ms during overloads.

## What remains

- **The collector falls behind.** With both cores full, young cycles take 1 to 3 s instead of 0.2 s, the heap fills, and the loops stall in allocations. The watchdog then replaces the stalled carrier.
  I guessed that the collector lacked priority, and acb673b9 gave it ordinary priority above 60% of the heap. The table shows no clear gain and a later recovery, so it was reverted.
  Next, measure what a request allocates, and whether a cycle waits for handshakes with idle-priority threads.
- **The node's own queue is full too,** with 230 requests waiting on average at the leader. It still sheds only after 1 s, and then after 100 ms. One detector for both queues was not tried.
- **Slow statements escape the priorities.** A session that computes for long runs on a pool, which now has an `ArrivalQueue` too (f39ddb78). With 2,500 sessions and statements of 1 ms, `low` still got 5.8 transactions a session against 7.3,
  and `high` had a p99 of 5.6 s, in one run. The cause is not known. Their later steps pass the pool in order of arrival, and the pool starts a thread for each overdue task.
