# The memory ledger

## Problem

Every limit was per message, per transaction or per channel, so enough of them together ended a node. With a heap of 400 MiB,
that took 100 range reads of 14 MB, 61 open transactions of 6 MB, 24 statements of 30 MB, or 616 `CREATE TABLE`s.

## Options

| Option | Verdict |
|---|---|
| Catch `OutOfMemoryError` in sessions | Not built. The node loop gets it as often as the statement that caused it. |
| Reserve a query's worst case at its start | Not built. With 41 senders, one channel's windows are 70 MB, so two audits would fill the ledger. |
| Only watch the heap | Not built alone. It cannot make work wait or spill, and refuses whoever comes next. |
| Estimates in a ledger, with a heap guard behind it | Chosen. |

An account below 16 KiB never touches the ledger, so a point read makes only a few comparisons with its own fields. That cost was not
timed separately. The limit on sessions, one per 96 KiB of heap, bounds those free bytes.

## Results

Three node processes with 400 MiB heaps on a busy machine, one run each. Before, each of these ended at least one node.

| Load | Result |
|---|---|
| 100 range reads of 14 MB | All answered, in 110 s (19 s, and on a later build 103 s, with 1,638 MiB) |
| 200 clients that stop reading a scan | Point reads go on; a further scan waits |
| Open transactions of 5.8 MB | The 115th gets 53200 (all 200 run with 1,638 MiB) |
| 100 concurrent inserts of 2.9 MB | 40 commit, 60 get 53200 (all with 1,638 MiB) |
| 200 concurrent rows of 1 MB | 161 commit, 39 get 53200 (all with 1,638 MiB) |
| 24 statements of 30 MB | All answered, in 18 s |
| 1,000 `CREATE TABLE`s | All succeed, at 91 ms each at the end |

The ledger was empty afterwards. `MemoryLimitTest` checks that after each case.

## What the first version got wrong

- **Waiting while holding.** A statement reserved 12 MB at its header and 61 MB after it was decoded. Eight of them then waited for each
  other, and 27 of 30 failed after 10 s. The header now reserves the worst case, and decoding only lowers it. A waiter that holds
  memory overtakes the others and fails first.
- **Idle sessions.** pgjdbc leaves its last statement prepared, so 24 idle connections filled the ledger. A large statement that has run
  now keeps only its text.
- **Cached plans retained values.** Not folding `repeat('x', 5000000)` was not enough. The compiled expression cached its last result,
  with that execution's parameters. The reference is weak now.
- **Reserving output after writing it.** 200 results of 16 MB ended a node with 1,638 MiB. The row is reserved before it is encoded.
- **Block builds.** A scan that builds a 2 MiB column block holds it several times. That was uncounted, and ended both worker nodes.
- **Forced collections.** The guard counted every reservation and every bind four times, and forced 196 full collections, 27 s in all,
  in a run that ended with a live heap of 22 MB. On unprepared teller statements it would have done the same. It now counts reservations
  net, and small values once.
- **One use starved the others.** 70 idle transactions and their locks reached the soft total, and every scan failed although queries held
  nothing. A use that holds under a quarter of its limit may now go up to the hard total.

## Not solved

Concurrent `INSERT ... SELECT`s fail instead of waiting, since their row groups cannot wait without a deadlock.

## Readers without an answer or a refusal

With 400 MiB heaps and a client timeout of 40 s, one run each on a busy machine:

| Change, cumulative | Timeouts of 100 range reads of 14 MB | Timeouts of 50 audits |
|---|---|---|
| None | 11 | 24 |
| A wait for memory ends after 20 s | 24 | 24 |
| At most four large queries before their first row; a range of the parent's key can be a seek | 16 | 0: 22 answered and 28 refused, in 16 s |
| Column scans are priced by the width of their values | 0: 53 answered and 47 refused, in 28 s | 0: 13 and 37, in 17 s |

The unbounded wait was a wrong guess: the late queries were running, two dozen at a time. Each range read scanned all 1.4 GB, at an
estimated 18 ms, so it did not count as large either. The scan can still beat the seek, which is priced at the leaders of the whole table.
