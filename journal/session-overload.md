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

On the shared machine, the chosen design served 10,600 to 22,600/s in windows of 5 s, and refused 1,700 to 4,500/s after 1.3 to 2.5 s. `/health` took 1 to 103 ms. The node's log waited a second for the disk in one of those two runs, so they say little.
