# What a review of the transaction protocol found

The commit, recovery, lease and timestamp rules held. The bugs were in what clients see before a commit, and where the
table layer builds on the protocol. The first four each have a test that failed before the fix.

## A wrong total inside a read-write transaction

A transaction is not told when a wound, a leader change or a split takes its locks. Its commit validates, but
`BEGIN; SELECT sum(balance) ...` showed its rows before that, from both sides of a transfer. A client that rolls back, or never
commits, never learns that the total was wrong. That breaks P3.

| Option | Verdict |
|---|---|
| Fail a read whose lock holder is new | Not built: it misses locks that were lost in another group. |
| Validate all earlier groups before every result | Not built: a wide-area trip per statement. |
| Give each read a validity interval, and validate only when the intervals share no timestamp | Chosen (`ReadValidity`). |

A read is valid from its newest version to the leader's clock. Rows that were last written before the transaction began
cost nothing, nor do reads under one lock holder. A transaction without writes whose reads are one snapshot now commits
without a trip, in any number of groups.

## 40001 after every leader change of a rarely written group

A read's stamp was the group's last commit, or the collection threshold if that was higher. The threshold moves on
within a second, and a stamp below it can't be validated. So in a group without a write for 60 s, such as a reference
table, lost locks always aborted. The stamp is now the leader's clock, capped by the ceiling.

## 57P03 on a healthy cluster

An idle transaction held a span lock in one group. A commit waited for that lock there, and was already prepared in
another group. Lock-free reads of its rows waited for the prepare, and failed after 3.4 s.

Letting such a read wound the prepare was not built: each new attempt would block reads again, until the attempts ran out.
The waiting participant now answers `Blocked` after 400 ms. The gateway aborts, waits for all locks without a prepare, and
commits again. The price is that it gives up its row locks for one round, so another writer can cause a 40001.

## A unique index that lacks a row

Two rows have the same value, and the backfill has reached only the first. Deleting or changing the second removed the
entry of the first, since a unique entry's key does not name its row. The backfill then found no duplicate, and the index was
published without the first row. A writer now reads an entry of a pending unique index before it changes it.

## Replays kept every write buffer

Each attempt referenced the one before it, so 64 replays of a 32 MiB transaction stayed on the heap. Found by reading; no test.

## Unconfirmed rows before an error

From a second review, like the next two sections. If a batch failed with 57P03, 40003, a cancellation or a 40001 that could not be
replayed, its buffered rows were sent before the error, although they might not be one snapshot.

| Option | Verdict |
|---|---|
| Confirm the reads before every commit | Not built: it adds a trip to successful commits. |
| Remove only the rows | Not built: an empty result is a wrong answer too. |
| Truncate the output before those rows, and undo the later `Parse` and `Close` messages | Chosen. The error arrives at an earlier statement of the same transaction. |

## A schema transaction read a cleared key space

A transaction with a schema change ignored all fences, on the assumption that its catalog lock excludes other versions.
But an older transaction can wound it, run `TRUNCATE` and `INSERT`, commit, and clear the old key space. The first then
read that key space, which no committed state ever had empty. Its requests now carry the locked version, and its commit the new one.

## Suspected, and not wrong

| Suspicion | Why it holds |
|---|---|
| A deferred update is applied twice | A commit is repeated only after a rejection or a durable refusal, and only the result is logged. |
| A deferred update escapes a schema change of its own transaction | The validating scan meets the placeholder and forces a replay. Now tested. |
| A deferred update exceeds the row size limit | The leader declines it. Now tested. |
| A rolled-back schema leaves hints for key spaces that are assigned again | Hints are verified. Now tested. |
| A change of route reorders a read lease and its revocation | A lease is void if a revocation arrived after its poll was sent, and none is granted during a revocation. Reviewed, not tested. |
| It reorders a commit and its `QueryOutcome`, `Resolve` or `Release` | The refusal is durable, and the leader's probe ends an orphaned holder. Reviewed, not tested: the simulated network keeps each link in order. |
| A shipped read is stale or misses a fence | The target opens its own fresh snapshot with the plan's catalog version. Reviewed, not tested. |

Two new disk faults had made each of `FaultRun`'s 13 earlier kinds 13% rarer. Its fault rate is now 15/13 of the old one.

## Not fixed

- A commit that waits for a lock can't be cancelled.
- A command tag's row count is not confirmed, so a transaction that later fails may have shown a wrong one. Confirming it
  would make each interactive update of a hot row wait for the replication of the previous one.
- A `CREATE INDEX` whose node dies or is cut off leaves a pending index. It is enforced until `DROP INDEX`.
- Version collection ends a step only between keys, so all expired versions of one hot row are deleted in one batch on
  the node loop.

## Second review: deltas, merges, per-span fences and rewrites

Escrow, merges, resumed snapshots, the row cache and the write-behind buffer held. Three bugs were found by reading, none by
the sweeps. Each test failed before its fix.

| Bug | Cause | Why the sweeps missed it | Test |
|---|---|---|---|
| An orphan row | A new foreign key fenced only the clustered index of its target. In a sliced table that is the key-only fragment, which an `UPDATE` of a unique column need not touch. | Their foreign keys reference primary keys. | `OutdatedCatalogTest` |
| A fresh read missed an acknowledged update | A scan that had stopped at its row limit counted as fresh at every higher timestamp. After a restart its first row was deleted, and it went on to a key that nobody had checked. | It needs a read below a prepare that deletes, and a second group whose timestamps lag. | `SafetyRuleTest` |
| A response stopped for good | A session on the pool skipped the registration for writing, because it was still registered. A queued registration for reading then replaced it. | They run no sockets. | `ChannelConnectionTest` |

A wrong guess: the scan seemed reachable through any undecided prepare. It is not, because a present prepare makes the leader
compare the read with its last commit. Only the read below a prepare skips that.

Fault tests that had been changed were run against a planted bug each:

| Test | Planted bug | Detected |
|---|---|---|
| `readOfALostWriteIsNeverConfirmed` | A leader confirms a read of another term | No: the confirmation was refused before the partition ended. The test now also asks the next leader, and detects it. |
| `transactionThatReadALostWriteDoesNotCommitUnderTheNextLeader` | Validation ignores an unconfirmed dependency | Yes |
| `writabilityCheckDoesNotDeadlockWithACommitThatWaitsForItsTransaction` | A blocked commit keeps its other prepares | Yes |
| `SnapshotResumptionTest` | Staged parts are sent again; patches are ignored | Yes, both |
