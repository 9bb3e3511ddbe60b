# Client TLS, and exceptions in futures

## TLS

psql and pgjdbc default to `sslmode=prefer`, so a server that offers TLS on loopback makes every local client pay for it. The
client's address therefore decides: TLS is required off loopback and declined on it. A wrapper around an `SSLEngine` ([now BoringSSL's](failover-at-the-peak.md))
leaves the plain path unchanged. Buffers for the largest record would take 50 KB per connection, so the input buffers start at
1 KiB, and the output buffers are shared.

On a loaded machine, one run each, psql read 10 MB in 0.75 s with TLS (cold) and 0.18 s without, and 101 MB in 1.51 and 0.69 s.

## Futures

A callback's exception went into a derived future that nobody read. `EventLoop.onComplete` and `detach` now halt the node.
Queries and the allocator only log, since the same bug would halt one node after another.

My mistake was to convert the call sites mechanically. The drain before a split reported an ordinary refusal as
`IllegalStateException`, so `detach` halted a node whose split met a large transaction. The tests that I ran did not cover
that. `detach` is only for futures whose expected failures are all coded.
