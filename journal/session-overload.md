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

## Where the backlog waits

`muro bench` could not offer 84,000/s from three shared cores: the nodes were half idle. So the following runs on `deep` used an open-loop client in C, with home traffic only and no audits.
It offered each hot node 50,000/s for 20 s on 5,000 connections, and dropped requests that got no connection within 50 ms. Each row is one run on a shared machine, and the ranges are those of its windows of 5 s. Every balance was right.
With 1,200 connections, the first build answered 32,000 to 33,000/s a minute earlier, while it was still loading caches. So the capacity is not known well enough for a percentage.

| Build, cumulative | Served/s | A read's p99 from its send, ms | A transfer's median at the leader's node, ms | Waiting in the leader's node queue | Its session loop's allocation stalls |
|---|---|---|---|---|---|
| f15754dd1 | 36,000 to 45,000 | 390 to 660 | 390 to 560 | 2,900 to 3,800 | 1.6 s |
| Arrivals yield to a backlog of running transactions, and the node loop stays real-time | 39,000 to 46,000 | 21 to 360 | 82 to 280 | 0 | 1.2 s |
| The young collector has ordinary priority (250a21d20) | 43,000 to 47,000 | 25 to 250 | 120 to 200 | 0 to 1,500 | 1.5 s |
| Not kept: while a loop sheds, it is not real-time, and the young collector is pinned to its core | 18,000 to 27,000 | 15 to 1,300; mostly under 65 | 45 to 69 | 0 | 0.25 s at most, in two runs |

The second row's two changes were not timed separately. The third row's build also had a larger budget for cache loads, which was not kept, and lacked the [rule for cold code](warm-nodes.md#cold-code-under-real-time-loops).

The last row shortened young cycles to 0.2 to 0.5 s. But the session loop then shared its core with everything else, and once went on shedding at 4,000 requests a second. A full test run used the same cores in both of its runs,
so it deserves a quiet machine. Between those runs, 1,200 connections got 42,000 answers a second.

- **The backlog had moved to the wrong queue.** Arrivals got as much time as running transactions, and parsing a request is cheaper than running it. So thousands waited for a permit, each on a virtual thread, and every read was parked and woken.
  I had planned to make that queue shed sooner. It needed no change.
- **The admission limit fell to 430 although the node loop used 0.43 cores.** Both loops lost their real-time priority when one was saturated, and the node loop then waited for its core.
- **I had guessed that cycles wait for handshakes** with idle-priority threads. The slowest of the overload took 170 ms, and cycles of 1 to 2 s were spent in marking and relocating. They need 0.15 to 0.3 s of CPU time.

## Slow statements and priorities

2,500 sessions ran statements of 1 to 3 ms on one node. 20 had the priority `high`, 2,000 `normal` and 480 `low`. My first guess, the pool's single queue, was one of five causes, and fixing it alone changed nothing.

| Cause | Change |
|---|---|
| The pool queued open transactions behind all arrivals, and started a thread for each overdue one. | It serves high priority, open transactions and arrivals in that order. |
| The loop ran all queued tasks before a poll, and arrivals for as long again. | It polls after 4 ms of each queue, and high priority has a queue of its own. |
| Refusals began at the lowest priority. Once `high` had shed, its overdue requests were neither started nor refused. | The oldest is refused first, and an overdue request starts before a lower priority's. |
| A carrier that the watchdog replaced never polled. This is from reading the code. | A carrier polls first. |
| Each value of 256 KiB took the heap guard's lock. A thread dump showed 2,499 sessions waiting for it, behind newcomers. | Only a forced collection makes them wait, and its end wakes all. |

These are the second 15 s of one run each, with 3,000 hashes per statement, on two shared cores:

| Build | `high`: transactions; median and p99 | `normal`: served per session; median | `low` |
|---|---|---|---|
| 25f92096 | 344; 0.10 and 5.6 s | 2.4; 2.9 s | 6.3; 0.94 s |
| 3f6d56db6 | 1,220; 0.02 and 0.49 s | 3.2; 0.35 s | 1.4; 6.3 s |

In the first 15 s, with cold code, the p99 of `high` was 15 and 3.8 s.

## What remains

- **Allocations still stall,** for 30 to 200 ms about every other second, and decide the p99. The young collector gets only what the real-time loops leave, 0.1 to 0.25 cores.
- **A refusal takes 1 to 2 s,** by [design](#the-limit-both-cannot-be-had).
- `muro bench overload`, with audits and remote traffic, has not run on these changes with a client that keeps up.
- The loop and the pool have separate queues, so `low` in one can pass `normal` in the other. Statements with large values still wait for each forced collection, and can miss several.
