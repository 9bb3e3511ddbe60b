# Changes for consumers: a stream of keys, and rounds of timestamps

[The guide](../docs/guide/changes.md) describes what a consumer gets. The code is in `dev.muro.engine.feed` (9117e7354, 207416b15).

## Problem

Debezium and PostgreSQL's subscriptions expect whole transactions in one order, with finished rows. Muro has no log with that content. A row's
column groups can lie in several groups, a delta is evaluated after its commit, prepares resolve out of order, and rewrites, splits and moves
write versions that are no user's changes.

## Design

Timestamps are the serial order. So **the changes of a range of timestamps are the difference between its snapshots**, and the versions hold all of it.

| Part | Job |
|---|---|
| `ChangeStream` | A replica's recently committed keys, with their timestamps and whether they were inserted. It only spares a scan. A node keeps 32 MB, and records nothing for a group that has had no reader for 2 minutes. The archive reads it too, which replaced `ChangeTracker`. |
| `ChangeCollector` | Starts a round every 100 ms or more. It reads the catalog's versions first, and cuts the range wherever a published table changes. |
| `HistoryFetcher`, `HistoryReader` | One follower of each group has its leader close the round's timestamp, and returns the versions of the changed keys. |
| `RowAssembler`, `TransactionBuilder` | Join the column groups, pair old and new rows by primary key, drop equal pairs, and order the rest. An external sort bounds the memory. |
| `SlotRetention` | The system group's leader pins the versions from the oldest slot's position on. |

- **A slot is a name and a timestamp.** It survives splits, merges and moves, any node can serve it, and no log gains an entry per change.
- **A rewrite needs no mark.** Each part of a round reads the form of a table that a snapshot would. Only `TRUNCATE` and the removal of slices leave
  a `RowRemoval` in the catalog, because they too replace key spaces.
- **A slot or an exported snapshot belongs to a session by a claim in its node's memory,** which other nodes ask about. A stored lease would have needed
  renewals, and a wait after each crash.

## Rejected

| Option | Why |
|---|---|
| Decoding the Raft log | It has prepares, chunks and unevaluated deltas, is truncated early, and ends at a merge. |
| A stored change log | It adds a write per version to every copy. It would keep the order of statements, whose lack causes the guide's list of differences. |
| Values in the stream, as first designed | The scan must exist anyway, for a consumer that is behind. With keys only, both paths read values by the same code, and deltas need no second hook. |
| Moving hints and column blocks to the stream | They need each write at once, and no order. They still listen to the store. |
| An LSN that counts a slot's changes | It would have to be stored with each confirmation, and `pg_current_wal_lsn()` would have no meaning. |
| One LSN for all changes of a transaction | Debezium resumes after all consecutive messages with its last LSN, so a restart inside a transaction would lose the rest. `Lsns` has four per timestamp, and changes alternate between two. |
| Refusing a node outside a table's placement constraint | Built and removed. Constraints govern stored rows, and any node already answers a query of them. |

## Measurements

The machine was shared, and each figure is from one run. Debezium's embedded engine ran with its defaults on two other cores. The lag is from a
commit's timestamp to Debezium's handler, and includes its polling interval of 500 ms.

`payday --no-audits` ran on the profile `deep` (3 sites of 2 nodes, 146 M postings), with accounts, customers and postings published at hq-1:

| Offered operations/s | Changes/s | Lag: median | Highest |
|---|---|---|---|
| 22,000, the profile's peak | 10,000 | 0.8 s | 1.2 s |
| 34,000, with about 4,000 transfers/s | 14,000 to 18,000 | 0.75 s | 1.5 s |

Three streams started under load, and needed 10 to 30 s to reach that lag. It rose to 2.6, 7.6 and 10.5 s meanwhile.
At 34,000 the reads fell behind with and without a slot, so the tellers were compared at 22,000, in consecutive parts of one run:

| p99 in ms (range of 5-second windows) | No slot, 38 s | Stream starts, 25 s | Stream, 90 s | Slot dropped, 58 s |
|---|---|---|---|---|
| Home transfer | 120 (87 to 143) | 122 | 111 (56 to 144) | 127 (77 to 178) |
| Cross-region transfer | 180 (158 to 214) | 182 | 177 (129 to 208) | 185 (144 to 243) |
| Home read | 111 (40 to 125) | 145 | 160 (11 to 242) | 149 (28 to 214) |

Transfers show no cost. For reads the noise exceeds the target of 10%, so **the target is neither shown nor refuted** for them.
The feed's threads took 0.08 of the 3.7 busy cores, and 0.005 at the hot site. The streams record for two minutes after a drop, so only the first
column is free of their cost.

Most of a follower's work was the search for older versions of inserted keys. Marking insertions in the stream (887faa9ea) cut its CPU time from
12.6 to 2.4 µs per change, with `employer` at 7,000 changes/s on four cores. The consumer's node needs 4.4 µs more.

## What the checks cover and found

- `PgOutputTest` compares the messages with PostgreSQL's. `PostgresSubscriberTest` checks a real subscriber's total after every commit, under faults and
  layout changes. `FeedSimulationTest` checks order and completeness.
- By hand: `pg_recvlogical`, subscriptions of PostgreSQL 15 and 18 (also binary), `pg_dump --jobs`, and Debezium 3.7.1. Debezium was killed inside a
  transaction of 600,000 rows, resumed at another node, and delivered every row.
- A stream at first sent nothing while its publication was dropped or renamed, and confirmed those positions. It now fails (794bdf3f1).
- Sorting by key alone breaks a subscriber's unique indexes, because the order of the statements is lost. `TransactionBuilder` frees values before it takes them.

## What remains

- A stream's start, a split and a change of the follower each cost up to two scans of the group's unsealed rows. A split's halves could inherit the stream.
- A changed primary key is a deletion and an insertion. So a publication with only `update` omits it, and one with only `insert` sends it. PostgreSQL does the opposite.
- Row filters, origins, the type `pg_lsn` and `pg_logical_slot_get_changes` do not exist.
- No stream has run on more than 6 nodes outside the simulation. A round asks every group of the published tables, and its interval grows to 1 s at 1,000 groups.
