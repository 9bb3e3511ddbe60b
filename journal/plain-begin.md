# Reads in a plain BEGIN

[Guards](guarded-blocks.md) have since replaced this decision.

## Problem

`BEGIN; SELECT sum(balance) FROM accounts;` took shared locks, and stopped every transfer until the client ended the transaction.
JDBC with `setAutoCommit(false)` and psycopg open such transactions without the user knowing. A transaction that has only run plain
queries must block no writer and must not fail with 40001, and a home read should stay local.

## Options

These were compared by reasoning, except for the times, which are from `ReadPolicyTest` on virtual time.

| Option | Result |
|---|---|
| A fixed snapshot at the first query | Correct, but the first query waits for the farthest leader (80 ms instead of 0.2 ms), and sends a message to every group. |
| The first read picks the timestamp; later reads raise it after validating the earlier ones | A later read can meet a version that may have been acknowledged before the transaction began. If an earlier row has changed too, the choice is between 40001 and a read that may be stale. Two queries under concurrent transfers meet this all the time. |
| The same, with the round in the background | The window shrinks to the one-way delay, but a busy row is written within it. |
| A timestamp ahead of the clock by the one-way delay | Every reader pushes the clocks ahead, so other readers' rounds return timestamps above theirs. It also assumes a bound on clock skew. |
| Shared locks that are exchanged for a snapshot when the transaction is idle | Local and fresh. A writer of a read row waits for the idle time and one round: under 300 ms for a transfer that takes 160 ms alone. |

Without a bound on clock skew, only a message from each leader proves a timestamp fresh. So the first rows must be protected until that
round is over, or the round must come first.

## Decision

The fixed snapshot is the default, because it keeps the promise exactly. The locks are used only where a query's history says that the
transaction ends before they would be exchanged. They never wait, so they can't deadlock, and so they can have the highest priority and
are never wounded. A row with pending deltas is a conflict, which keeps such readers from draining a hot account.

Read-then-update on one row is optimistic under both policies: each commit fails all other readers, and a client can starve. After the
first 40001 the query therefore locks from the start, exclusively if its table was updated next. Such locks can be wounded, so one
read-only transaction with several queries turns this off for the next 256 writers.

The first version kept those locks when the transaction began to write, and one seed of a simulation sweep deadlocked on them. They are now
released at the first write, which leaves the reads to the commit's validation, and after 1 s in any case.

Brief readers with several queries first took the locks too, and could then fail in a leader change although they behaved as always. They
now get the snapshot, at the price of its round. 

What remains: a mispredicted transaction that loses a lock, on a row that then changes, gets 40001 at its next query.

A validation that scans more than 8 MiB fails, which would have made `SELECT sum(...)` followed by an `INSERT` fail on an idle cluster.
A group without any commit above the snapshot now skips the scan.

## Why the exception for predicted locks stays

A second attempt to remove it found no way. A first query that is answered locally fixes the value of a row x. A later query may
read a distant row y, which must reflect every update that was acknowledged before the transaction began. Without trusted clocks, y's
leader can't tell those from the updates of the next one-way delay, and one of these may also have changed x. So one of four things
must give: the first query waits for a round, every commit waits out that delay, writers of x wait, or the reader can fail.

A lock that could never be lost would only exchange the last for the third, for as long as a distant election takes. Reporting
another SQLSTATE would hide the failure from retry loops. What did change: such a failure was not recorded, so the retry locked
again. It now gets the snapshot.
