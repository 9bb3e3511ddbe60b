# One statement or one function call as a transfer

## Problem

Only a pipeline of plain statements committed in one round. Applications also write a transfer as one statement with
data-modifying `WITH` items, or as a PL/pgSQL function, and use generated keys. None of these ran.

## Data-modifying WITH

PostgreSQL gives all parts one snapshot by command identifiers on row versions. The write buffer has no such versions.

| Option | Verdict |
|---|---|
| Run the parts one after another | Later parts would see earlier writes: wrong answers. |
| Version the write buffer per part | Touches every read, and the spill files. |
| Compute all changes, then write all | Chosen. A single modification already read its whole source first. |

Writing in evaluation order failed `WITH p AS (INSERT parent) INSERT child`, since an unread item runs last. The writes are now
ordered by foreign keys.

An `UPDATE ... FROM p WHERE id = p.id` is a join, which reads and locks the row. The binder also derives it as one point update per row
of `p`. Each goes through the same code as a plain update, so there is still one deferral mechanism. `RETURNING` of key
columns needs no read.

## Routines

An interpreter at the gateway binds each statement on first use and runs it through the query engine with the caller's
`deferChecks`. So no analysis of the body is needed for the fast path: control flow follows assumed row counts, and the commit
validates them. An exception handler is never entered while checks are deferred, because an earlier deferred check might have
failed first; the replay enters it, with a savepoint.

Whether a call needs a read-write transaction must be known before it runs. Declared volatility is useless for that, since most read-only
functions keep the default. Binding the whole body fails for `record` variables. A search of the body's words is conservative and was
chosen.

Operators evaluate batches, so `SELECT * FROM (SELECT f() FROM generate_series(1, 50)) s LIMIT 2` called a writing `f` 50 times, and PostgreSQL twice. Such
plans are rejected. Batches of one row would not suffice, since PostgreSQL also postpones volatile outputs until after a sort.

## Sequences

One counter in the system group costs a wide-area commit per value. Per-node prefixes in the value cost nothing, but do not fit an
`integer` and ignore `setval`. Blocks keep PostgreSQL's values on a single node. Fetching the first block when the sequence is created
would make the first key differ from 1 on all nodes but one, so that block is fetched on first use.

With blocks of at most a million values, the nodes' keys interleave in a global primary key index. On three local sites the allocator
cut it into many small ranges, each obsolete soon after its move. With blocks of 2^30 for a `bigint` column, each site kept one range.
An insert with such a key then took 44.1 and 53.5 ms at the two regions, and a plain update of a home row 44.5 and 52.5 ms
(`pgbench -t 60`, one run on a loaded machine). The first two blocks stay small, so a small table has small keys.

## Result

In the simulator, with a hot payer, 240 calls with a generated key and 240 single statements each took their network baseline plus
less than 6 ms (`TellerRoundTripTest`), including the calls that began a new block.

The first differential run showed that a replay takes new sequence values, so a failed `INSERT` leaves a gap of two. That is allowed, and
documented.

One manual fault run used three local sites with one node each. For 110 s, 18 `pgbench` clients mixed a function with a handler, savepoints
and a data-modifying `WITH`, while two nodes were killed in turn and one site was cut off. None of 4,000 idempotency keys was applied twice, the
5,277 generated keys were distinct, and each balance equalled its postings.
