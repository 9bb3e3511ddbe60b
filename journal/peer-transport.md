# Peer transport

## Problem

A node has two cores, and a home transfer may take 8 ms beyond its round trip. Thread hops are costly here: on the
development machine a parked thread woke 0.1–0.2 ms late at the median and up to 1.2 ms late at p99. Snapshots and
analytic exchanges must not delay heartbeats or commits.

## Decisions

Only the chosen design was built; the alternatives were rejected by reasoning.

- **The node loop is the Netty I/O thread.** Separate I/O threads would add a hop on each side of every message. The price
  is that TLS encryption of bulk data runs on the loop. Handshake signatures go to a pool.
- **One flush per loop turn.** The flush is a task at the end of the queue, so frames of one turn share a system call and a
  lone frame waits for no timer.
- **Task quantum of 1 ms.** Netty 4.2 runs queued tasks for up to 1 s before it polls sockets again, as long as a lease.
- **The lower identifier dials, and a connection carries both directions.** One connection per direction would double the
  handshakes and keep TCP acknowledgements from riding on replies. Letting either side dial needs a rule for simultaneous
  dials. The price is up to 200 ms before a restarted node hears from its lower peers.
- **Queues hold references.** A log entry sent to two followers is copied into socket buffers 64 KiB at a time, as they drain.
- **Silence counts in ticks.** With elapsed time, a node that was itself paused would close all its connections on resuming.

## Measurements

`Rpc` calls between two loops in one JVM, over loopback with the JDK's TLS, on a shared 32-core machine at a load average
near 25. Three rounds after one of warm-up:

| Request | In flight | Rate | p50 | p99 |
|---|---|---|---|---|
| 200 B | 1 | 17,500–25,000/s | 31–34 µs | 158–246 µs |
| 200 B | 64 | 386,000–470,000/s | 117–132 µs | 380–630 µs |
| 1 MiB | 4 | 323–584 MB/s | 7 ms | 15–66 ms |

The warm-up round reached 95,000/s with 64 in flight, so a cold node is about four times slower. At these rates a full
1 Gbit/s of bulk traffic takes 20–40% of the loop. If that shows in teller latency, move `BULK` and `QUERY` connections to
a second thread.

## Open

Connections were opened to every peer, until [the grid](cluster-size.md#connections). A class has one TCP stream per peer, which limits a single transfer on a long link.
