# Following PostgreSQL

## Problem

A bank could move in only with `pg_dump`, which stops it for a day. A replication sink of its own applied 24 commits a second, since each commit waits for a wide-area round trip,
and its batches of upserts reached 20 rows a second at another site than the leader's. The peak has 4,000 transactions a second.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| How to reach 4,000 transactions a second | Merge what arrives during one commit into the net change per row, and write it with three array statements per table. | Parallel appliers need a dependency graph, and expose totals that the source never had. |
| A merged order violates a constraint that the source's order satisfies | Halve the batch, down to one transaction, and then run that one row by row. The same search finds a real conflict, and commits exactly what precedes it. | Switching checks off, as PostgreSQL does: a child row is stored under its parent, so that must exist. |
| Exactly once | The commit locks and replaces the job's checkpoint. The source learns only that position, so pgjdbc's automatic flush is off. | A fence alone lets a commit with an unknown outcome land after its repetition has begun. |
| The first copy | All new tables from one temporary slot's snapshot, parents first, as six concurrent `COPY` statements of 4 MiB. The tables that are already followed are first brought to that snapshot. | PostgreSQL's position per table leaves a child ahead of its parent. |
| A chunk with an unknown outcome | Each worker's commit writes a marker key, which the retry reads. | Repeating the table costs hours at the bank's size. It is still the answer to a lost owner, whose snapshot is gone. |
| Where the definition lives | In the job's record, with the password encrypted | In the catalog, a restored backup would consume the same slot. |
| The lag | A second connection asks for the source's position twice a second. | pgjdbc hides keepalive messages, so a silent source would look idle. |

A missing row stops the subscription, where PostgreSQL only logs it. The exception is a table with a cascading foreign key, applied row by row: the local action has already made the change that the source sends next.

**My mistake, which a tester found:** I ignored changes of tables that were not in the subscription's list, and identified tables by name. Next month's partition, or a rename there and back, then lost rows while the state was `following`.
Now a table has its source's OID, an unknown one stops the subscription, and so does a slot that begins after the checkpoint.

## Measured

Three sites of one node, PostgreSQL 15 and pgbench at scale 20 with foreign keys, all on eight cores of a machine with a load average above 50. One run each.

| | Result |
|---|---|
| Copy of 2 million rows, beside 1,000 transactions a second | 15.8 s, and caught up 2.7 s later. Six `psql` pipes into `COPY` took 12.5 s, without the traffic. |
| Lag at 4,000 transactions a second, 30 samples in 60 s | 0.1 to 0.3 s |
| The guide's cutover at 1,000 a second | **20.1 s** without writes: 0.3 s to drain, 18.9 s for the checksums of all tables, 0.9 s for the way back. The tables were equal. |
| The way back, after 8,395 transactions on Muro | PostgreSQL's tables were equal again. |

Single large transactions, on the same setup, until they were applied:

| At the source | Seconds |
|---|---|
| Insert, update and half delete a million narrow rows | 9, 13 and 11 |
| Insert 100 rows of 1 MB | 3 |
| Change 500 primary keys | Under 1 |
| Update 100 of 20,000 rows without a key | **6**, since each change scans the table twice |

## Batches of upserts

Each upsert of a driver's batch locked its row in a round of its own, and a new row took two more for its parent and its unique keys.
Now the first execution is followed by one lookup for all that have arrived, and the transaction keeps those results.

| Rows a second, with psycopg's `executemany` of 100, at another site | Present rows | New rows |
|---|---|---|
| Before | 22 to 26 | 9 to 12 |
| Locks taken ahead | 22 | 9 |
| And their results kept, per prepared statement | 236 | 108 |
| And all statements of one text together | 443 | 258 |

- **Wrong guess:** I assumed that a transaction answers a second read of a locked row by itself. It asks the leader again.
- psycopg chooses `int2`, `int4` or `int8` by the value, so one batch has up to eight prepared statements.
- At the leader's site the rate stayed within the machine's noise, 440 to 1,950 rows a second. The commit's round trip and the client dominate there.

## What remains

A change of a key needs a statement of its own, with its round trips, unless it can be a deletion and an insertion: the table is not referenced, and has no trigger or further column here.
Before that exception, a tester's workload with many such changes [lagged by 230 s](records-with-replication.md); it was not repeated.

One node applies a subscription, and one stream feeds its copy. At the rate above, 2 billion rows would take over four hours; several subscriptions with row filters can divide that, which is not measured.
