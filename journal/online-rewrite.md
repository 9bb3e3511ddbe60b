# Column groups, slices and one online rewrite

## Problem

A region moved whole. With 2,800-byte documents a region of the `demo` profile stores about 156 MB, of which the rows
that a transfer needs are 3 MB. Also, only `CREATE INDEX` was online: `ADD PRIMARY KEY` was bound by the 32 MiB of a
transaction, and every fence failed all open transactions of its groups.

## Which part keeps the old key space

These were compared on paper.

| Option | Verdict |
|---|---|
| Copy every part | Sends the documents through the log to two followers, which is the traffic that the split should save. |
| The hot columns stay, the documents are copied out | The same traffic, and a second pass to shrink the old entries. |
| The documents stay, the hot columns are copied out | Chosen. The old entries keep stale hot columns, which readers never decode. |

The table's identifier therefore changes at the switch. In exchange it always names a key space with one entry per row,
so hints, predicted keys and foreign-key checks needed no change for column groups or slices.

At first a slice kept its key space only if it shrank. Moving the only bound forward by four hours then copied the whole
history: 640 MB, 61 s and 1.3 GB on the wide area. A slice that grows now keeps it too, and receives only the rows that
change their slice.

## Indexes are not sliced

[Whole slices](whole-slices.md) have replaced this decision.

Sliced local indexes would move fewer bytes, but "the newest ten" would have to ask older slices whenever the newest has
fewer than ten entries, and a unique index could not be sliced at all. Unsliced, the index names exactly the slices to
read. It costs 1.1 MB per region here, beside 1.3 MB for the key-only fragment. With narrow rows those two are a large
share, and slicing does not pay.

## Commit first, then fence

A transactional change fences before it commits, so every open transaction on the table fails. The rewrite commits a
version that is compatible with the previous one, waits for the transactions of that one, and only then fences. That
needs the delete-only phases of F1's schema changes, on both sides of the switch, and gave cancellation for free: undoing
is the same phases with the forms exchanged. The price is seven catalog versions, each of which replans all statements.

Two details that the first sketch lacked:

- A locked scan locks its whole span, however few rows it returns. The old index backfill therefore locked the rest of
  the table in every batch. A batch now finds its end on a snapshot first.
- A row can move from ahead of the backfill to behind it when its parent moves. The writer therefore copies moved rows
  itself, and fills in added defaults. A client may then set such a column to NULL, so a phase without filling precedes
  the switch.

## Measurements

Five sites, `muro bench steady --profile demo --document-bytes 2800 --no-audits` at 680 operations/s, with the statements
run from `psql` meanwhile. The 22 cores were shared with other work at a load average of 45 to 57, so the times are upper
bounds. Each is one run. No operation failed, and every answer was right.

| Change | Table's size | Written | Time | Worst 5 s: p99 of home read, home transfer |
|---|---|---|---|---|
| None | | | | 10 to 15 ms, 58 to 76 ms |
| `customers`: documents apart | 29 MB | 0.6 MB | 4.9 s | 46 ms, 110 ms |
| `accounts`: documents apart | 78 MB | 1.4 MB | 7.6 s | 57 ms, 192 ms |
| `transactions`: first slicing, at the present | 585 MB | 14 MB | 15.6 s | 67 ms, 179 ms |
| `transactions`: a further bound, in the future | | 0 | 5.2 s | 59 ms, 154 ms |

So a rewrite fails nothing, but tellers notice it. How much of that is replanning, lock waits, the loss of deltas or the
shared cores was not profiled.

In an earlier run, home reads stalled for 4 s at the switch of `customers`. Statistics were then kept by table
identifier, so the new form had none, which is the likely cause. With statistics kept by name the stall did not recur.

`NarrowMoveTest` moves 15 KB of 892 KB to a site without a copy and takes the majority from the documents' group. In
virtual time a balance read there takes 0.3 ms, and a transfer with its two history rows 34 ms.

`pgbench -i -s 10` took 82 s on three sites: 26 s to load and 48 s for the primary keys. It first failed in its `COPY`,
which shares a transaction with `TRUNCATE`, at the 7 MiB limit of locks. Such a load now commits its batches into key
spaces that are reserved outside the catalog.

150 seeds of the rewrite simulation under faults and 200 of `RandomRewriteTest` found no failure.
