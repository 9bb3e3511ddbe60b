# Large transactions

## Problem

A transaction was one log entry per group, built on the gateway's heap, and so limited to 32 MiB. A failed `COPY` of
millions of rows must load nothing.

## Choices

These were decided by argument; only the chosen design was built.

| Question | Choice | Rejected, and why |
|---|---|---|
| When writes reach the replicas | At the commit, from a spill in the gateway's store | While the statement runs: the transaction's reads would have to merge unsorted staged batches at each leader, and a leader change would lose checks that the gateway cannot repeat. The price is a third write of each row, and no overlap of parsing and replication. |
| Where chunks are stored | Group records, with only their bounds in memory | Provisional versions in the rows: every reader, the row cache and the column blocks would have to know them. |
| Locks | One span per index and group, until the last section | A lock per key: unbounded memory at the leader. |
| Proof that the checks still hold | All chunks were answered by one lock holder of one term | Counting chunks: a late duplicate can recreate a lost holder, whose earlier chunks were checked under a lock that lapsed. |
| Splits and merges | They time out while their spans are staged | Moving chunks between groups; or restarting the staging, which an active allocator could do for ever. |
| Reads while chunks are applied | Small reads overlay the chunks, as they do a decided prepare | Waiting for the last chunk: seconds. |

## Measured

Single runs with `psql` on three 400 MB nodes, 37 to 69 ms apart, on 22 cores with a load average of 45 to 115.

| Statement | 8 chunks in flight, 1 ms apart | 32 in flight, 2 ms apart, with write-behind |
|---|---|---|
| `COPY` of 2 million rows of three columns | 40 s | 32 s |
| The same with a duplicate in the last line; nothing is loaded | 13 s | |
| `INSERT ... SELECT` of 2 million rows with a foreign key | 90 s | |
| `UPDATE` of 2 million rows | 111 s | |
| `DELETE` of 2 million rows | 147 s | |
| Commit of an `UPDATE` of 400,000 rows | 26 s | 15 s |
| `pgbench -i -s 10` of PostgreSQL 15 | 73 s | |

The 26 s commit used only 5 s of the leader's loop, which pointed at the window. Why 15 s remain is not known.

## The interest run misses its target

`muro bench month-end --profile demo --seconds 60` on five sites commits its interest in 8.1 s, at the first attempt, with
every answer right. Home reads had a p99 of 28 and 208 ms in its two windows, and 7 to 116 ms in the others. No operation
was missed, but transfers waited up to 8 s, and 69 attempts ended in a connection error and were repeated.

The transaction reads every balance in three statements, so its shared locks exclude deltas from the first read to the
commit. It runs at the gateway and reads 256 KiB per round trip, one group after another. The wait therefore grows with the
number of accounts, to minutes for a million. Running the statements at the data, in parallel, was not built.

## Simulation

`LargeTransactionTest` compares large transactions, their own reads and concurrent snapshots with a model. The bank and
schema simulations each have a scenario in which half the gateways stage nearly every transfer.

Seeds 36, 78 and 100 of the bank scenario failed its last check, that every account accepts a transfer 15 s after the
clients stop. The trace showed no deadlock, but a steady five to six staged commits a second: a span lock is held for about
four round trips, and the open loop starts more than that. The first replacement waited until no operation had ended for
15 s, with the same workload, seeds and checks, and those seeds passed.

That wait would also have ended with an operation still pending, and would have accepted a stall of up to 30 s. Counted
each second on seeds 1 to 6, 36, 78 and 100, the backlog started at 125 to 663 operations and reached zero after 14 to
88 s, and never stood still for two seconds in a row. The scenario now requires it to shrink every 5 s and to reach zero.
On 30 traces of seeds 1 and 2 it shrank by 6 to 10 operations a second, so the scenario also requires 5 a second, plus the 15 s of settling.

## Small entries that supersede large values

`DELETE` of 50,000 rows of 2,800 bytes is an entry of 1 MB. Applying it copied 140 MB of old values into one heap batch,
and the encoder copied that again. All replicas died, and again at each replay.

| Option | Verdict |
|---|---|
| The leader reads the superseded values and refuses a large entry | One more read per replaced key on its loop, an error for a legal statement, and no help for a log that already holds such an entry. |
| The table layer passes the old size with each write | `ShadowWriter` does not know it, and one forgetful caller brings the crash back. |
| Write the history copies ahead of the batch | Chosen as the hard bound. A history entry at or above the stored newest version is invisible, and a replay writes the same bytes. |
| The gateway estimates from the mean size that it has read in each key space | Chosen to keep loop tasks short: such a transaction is staged in small chunks. The maximum instead of the mean would let one wide row make a million chunks. |

A resolution that released 4,096 queued deltas of a 64 KiB row had the same cause. The leader now admits 4 MiB of future
versions per key.

Narrow rows had the opposite problem. An `UPDATE` of 200,000 rows of two integers fitted into one entry, whose apply held
each loop for 1.5 to 2 s and cost all groups their leases. A commit is now also staged by its number of writes. Lower limits
would shorten the longest task further, but a staged commit locks whole spans.

## Key locks and staged deltas

A payroll of 50,000 salaries locked the spans of `account` and `posting`, and every transfer stopped for 8 s.

| Option | Verdict |
|---|---|
| Linked small prepares | Each needs a decision and a resolution, and readers would have to find all of them. |
| Exclusive key locks, taken late | Locking 50,000 keys takes many rounds, during which the paid accounts wait. |
| Chunks that carry deltas and conditions, checked under key locks | Chosen. Deltas share their locks, so a paid account accepts transfers until the prepare, and then queues them behind a marker in `DeltaQueues`. |

The leader keeps a staged transaction's keys packed and sorted (`StagedKeys`), up to 16 MiB, or 32 MiB for all of a group's, and falls back to spans above
that. The log holds only spans, so a new leader also falls back to them. A mirror gets up to 4 MiB of the keys.

Two data nodes on two shared cores, 1 GB heaps, 330,000 accounts, single runs:

| Case | Result |
|---|---|
| Idle, in one batch | 3.6 s |
| Idle, statement by statement | 4.2 to 4.8 s: insert 0.7 to 1.1, update 1.1 to 1.8, commit 2.2 to 2.5; garbage collection took 2.3 s of CPU |
| `muro bench payroll` at 4,000/s, cold JIT | No operation missed and every answer right, but the payrolls took 35 and 21 s, and reads waited up to 4 s |
| The same at 2,000/s, sliced, with keys at the mirror | 26, 18 and 18 s; the worst 5 s had a p99 of 1.6 s for reads and 0.7 s for transfers |
| That payroll's shape, idle, statement by statement | 16 s: insert 4.5, update 2.9, the employer's update 1.4, commit 7.5 |

The target of 2 s is missed. An update of 50,000 balances alone took 2.3 s on three nodes, during which no update of an unpaid account took over 98 ms.
The benchmark's payroll has 100,000 postings, and 7% of its payees are in other regions. It exceeds the 1 MB of a replayable batch, so it
locks and reads each new key before it writes it. Its profile is flat and mostly serial: 3.4 s of the leader's loop, 1.6 s of the gateway's, 1.8 s of the session, and 5 s of
garbage collection. Larger replayable batches would save the reads and the reservations.

The employer's update is slow because each later statement confirms all reservations again. After eight such confirmations a transaction therefore locks the rows that it
reserved in bulk. Its reads and conditions are still sent again after each delta. Asking only whether the lock holder is unchanged would end both costs.

## Replayable batches of 16 MiB

A session now reads up to 16 MiB before it runs a batch, while all sessions together hold under an eighth of their memory. The payroll's 6 MB then arrive whole, so it defers its checks and reserves nothing.
That also removed its confirmations, so cheaper ones were not built.

On an idle leader with two shared cores and 330,000 accounts, the benchmark's payroll took 8.8 s cold, and then 4.7 to 6.0 s in nine runs. Its shape had taken 16 s above, on another cluster.

**At the peak of `deep` it took 42 and 17 s** (3f6d56db6, one run, while a full test run shared all cores). Nothing was missed and every answer was right, but the hot site's reads had a p99 of 2.3 s.
That is the first run at the peak; the 18 to 26 s above were at a tenth of it. `UPDATE ... FROM` of 50,000 balances on three small nodes took 4.2 s on those cores, and the slowest update of an unpaid account 225 ms.

| Per payroll, at the leader and gateway | CPU s | Largest parts |
|---|---|---|
| Garbage collection | 2.5 | About 1.7 GB are allocated, and 50 to 75 MB of small objects survive each cycle. |
| Node loop | 1.7 | Locks and checks 0.6, applying 0.5, evaluating deltas 0.2 |
| Session | 1.4 | The write buffer's trees and its spill 0.8 |
| Reading the spill; flushes and compaction | 0.5; 0.8 | |

**The target of 2 s is out of this design's reach at the peak.** The payroll is 250,000 writes and 150,000 conditions, which cost the node loop 1.7 s, and the tellers leave it 40% of a core. That bounds it at about 4 s before the gateway's share.
Packed runs in memory in place of the trees and the spill would save about half of the CPU time, but none of the loop's.
