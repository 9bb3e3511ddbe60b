# I/O model of the SQL port

## Problem

Sessions are blocking code on virtual threads. The design named Netty for sockets, which puts a second thread between the socket and the session, in both directions. A node has two cores, and the hot site needs 3,000 statements/s from each node.

## Options

Both were built behind `ClientConnection`. Commit d4b2a71 holds the Netty one (`-Dmuro.sql.netty=true`; NIO transport, one event loop).

Setup: the tests' in-memory engine, so this is the protocol layer alone; `pgbench -M prepared` with `SELECT :id::bigint, 1234.56`; server pinned to two cores of a 32-core AMD EPYC virtual machine and pgbench to two others. Other builds ran on all cores (load average 15 to 21), so the figures are rough. Three alternating runs of 3 to 4 s each, after 8 s of warm-up.

| | Netty | Blocking socket |
|---|---|---|
| 32 clients, closed loop, statements/s | 70,540; 94,482; 69,349 | 114,830; 122,635; 131,853 |
| CPU per statement there, µs | 20; 15; 19 | 17; 16; 15 |
| 1 client, mean latency, µs | 220; 206; 208 | 179; 169; 201 |
| 3,000/s over 32 clients, CPU per statement, µs | 136; 146; 145 | 151; 145; 134 |
| Bytes allocated per statement, test engine included | 2,660 | 1,980 |

## Decision

Blocking sockets. They were faster when saturated and no worse at 3,000/s, and backpressure needs no queue. The cost: a disconnection is noticed only at the next read or write, which is also PostgreSQL's default.

## Wrong guess

I expected CPU per statement to be mostly parsing and encoding. At 3,000/s it is nine times the saturated figure, under both options, so it is probably the cost of waking idle threads. That is 0.4 cores of a hot node. Two variations of the blocking socket, in three alternating runs of 2 to 3 s:

| | Virtual threads | With `-Djdk.pollerMode=1` | Platform threads |
|---|---|---|---|
| 1 client, CPU per statement, µs | 136; 146; 143 | 67; 87; 83 | 69; 43; 45 |
| 3,000/s, CPU per statement, µs | 135; 140; 146 | 122; 123; 115 | 113; 97; 103 |
| 32 clients, thousand statements/s | 115; 126; 120 | 60; 64; 94 | 87; 94; 93 |

Each saves 15 to 30% at 3,000/s and loses a quarter or more when saturated, and platform threads need a native stack for each connection. Neither was adopted. Measure again with the real engine, whose hand-off to the node loop adds wake-ups of its own.

## One thread polls and carries

With the real engine the JDK's poller, its scheduler and the node loop made about twelve system calls and three wake-ups
for a request. `SessionLoop` replaces the blocking sockets: one platform thread polls and then runs the ready sessions'
virtual threads itself. That needs the JDK's private scheduler constructor, hence `--add-opens`. The gain is in
[teller-path.md](teller-path.md).

Running sessions on the node loop would save two more wake-ups. It was not built: a saturated node needs 75 µs of each
thread per operation, which one thread cannot give, and a slow statement would cost the node its leases.

It hung in three ways before it worked:

- A session called `Selector.wakeup` and queued for its monitor. The carrier queued behind it, and the session needed
  that carrier to run. Now only platform threads touch the selector.
- A carrier that the standby had replaced changed a socket's interest without waking its successor.
- A queued change of interest from a wait that had timed out could replace a later one. This one was found by reading.
