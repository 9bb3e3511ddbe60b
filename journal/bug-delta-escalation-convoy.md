# Waiting debits all asked for the write lock at once

**Found by** `DeltaTest.busyAccountsAtTheirLimitFormNoConvoy`, when a new message at a node's start changed its trace.

**Symptom.** The slowest transfer took 12 s, against a limit of 5 s. With the load's start delayed by 1 to 20 ms, 6 of 20 traces had failed before that
change too, with up to 31 s.

**Cause.** When a row's queue stood still for 3 s, all its waiters asked for a write lock together, up to 210 in a run. An empty queue also forgot
its last decision, so each old waiter that arrived next asked at once. Why the queues stand still was not established; a cycle of reservations
across two rows fits.

**Fix.** A waiter still waits 3 s, but needs only 0.5 s without progress in its queue, and its request for the lock counts as progress. An empty
queue remembers that for 0.5 s.

| Variant, on 21 traces | Failed | Slowest transfer |
|---|---|---|
| Before | 8 | 18.2 s |
| One lock per 3 s | 4 | 10.1 s |
| One per 0.5 s, after a wait of 2 s | 1 | 6.0 s |
| One per 0.5 s, after a wait of 3 s (chosen) | 1 | 5.1 s |

**Not fixed.** One of the 21 traces still misses the limit by 0.1 s.

**Test.** That test, unchanged.
