# Waiting debits all asked for the write lock at once

**Found by** `DeltaTest.busyAccountsAtTheirLimitFormNoConvoy`, when a new message at a node's start changed its trace.

**Symptom.** The slowest transfer took 12 s, against a limit of 5 s. With the load's start delayed by 1 to 20 ms, 6 of 20 traces had failed before that
change too, with up to 31 s.

**Cause.** When a row's queue stood still for 3 s, all its waiters asked for a write lock together, up to 210 in a run. An empty queue also forgot
its last decision, so each old waiter that arrived next asked at once.

**Fix.** A waiter still waits 3 s, but needs only 0.5 s without progress in its queue, and its request for the lock counts as progress. An empty
queue remembers that for 0.5 s.

| Variant, on 21 traces | Failed | Slowest transfer |
|---|---|---|
| Before | 8 | 18.2 s |
| One lock per 3 s | 4 | 10.1 s |
| One per 0.5 s, after a wait of 2 s | 1 | 6.0 s |
| One per 0.5 s, after a wait of 3 s (chosen) | 1 | 5.1 s |

That left traces near the limit. A log of the three queues in one of them showed three more causes:

1. **A closed queue opened too early.** A waiter leaves the queue every 400 ms, while its gateway repeats the request. Whole batches did so
   together, so the queue saw no old transaction and admitted seconds of new ones. It now stays closed for 100 ms after such a departure.
2. **Commits deadlocked.** One that was blocked twice reserved its credit while its debit waited. Two of them in opposite directions
   keep each other undecided, which fits the 2 s for which all queues stood still. A commit now waits for one group at a time up to three times.
3. **A closed queue delayed declines**, which leave nothing pending. It no longer does.

| Variant, on 12 traces | Failed | Slowest transfer | Median transfer |
|---|---|---|---|
| Before | 2 | 3.5 to 5.9 s | 297 to 1,022 ms |
| 2 | 2 | 3.5 to 5.4 s | 222 to 1,262 ms |
| 2 and 3 | 0 | 3.4 to 4.5 s | 183 to 498 ms |
| Those, and closing after 1 s | 0 | 2.9 to 4.2 s | 241 to 979 ms |
| 1, 2 and 3 (chosen) | 0 | 2.6 to 3.4 s | 161 to 163 ms |

None of 41 traces fails; their slowest transfer took 4.5 s, and 3.7 s in the next worst.

**Cost.** About 8% more debits are declined in that test, since fewer wait for a later credit.

**Test.** That test, which now also bounds the median.
