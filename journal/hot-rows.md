# Hot rows in other forms

## Problem

Only `SET balance = balance + $1` overlapped on a hot account. With 16 clients it ran at 273/s; `updated_at = now()` gave 38/s and
`RETURNING balance` 15/s. Ten declined debits a second, or a balance near its limit, caused a convoy of several seconds.

## Declines and balances near the limit

The simulator ran 1,966 transfers in 4.8 s of virtual time. Three accounts in three regions took 36%, 16% and 10% of both sides and
started at 300; amounts were 1 to 120, and 0.5% were hopeless. A far transfer alone takes 160 ms. One seed each:

| A delta that is not admitted | Finished 3 s after the load | p50 / p90 / p99 ms of those |
|---|---|---|
| Takes a write lock (before) | 1,691 | 184 / 1,715 / 3,858 |
| Is declined at once if hopeless, else takes the lock | 1,662 | 195 / 2,211 / 3,900 |
| The same, and first aborts its other prepares | 1,558 | 448 / 2,637 / 4,048 |
| Is declined if hopeless, else waits without a lock for 150 ms | 1,966 | 101 / 2,029 / 2,824 |
| ... for 300 ms | 1,966 | 81 / 161 / 463 |
| ... for 300 ms, and first aborts its other prepares | 1,966 | 100 / 266 / 631 |
| ... for 1 s | 1,966 | 80 / 161 / 413 |
| ... for 2 s | 1,966 | 80 / 161 / 412 |

Wrong guess: that the hopeless debits caused this convoy. Near the limit the lock itself does, because it also stops the credits that
would let the debit pass. The lock remains as the guard against starvation.

A harder case keeps the accounts at their limit: their debits are 30% larger than their credits, and a fifth of the transfers reserve
before they commit. With a transfer drawn every 4 and every 2 ms:

| Variant | p90 / p99 ms and 40001s, 4 ms | 2 ms |
|---|---|---|
| The lock after 1 s | 391 / 1,210, 11 | 869 / 1,563, 86 |
| Also declined if it fails on a fresh snapshot | 241 / 605, 1 | 734 / 1,491, 46 |
| The same, but only after the pending credits have committed | 387 / 1,327, 23 | 867 / 1,563, 86 |
| That with the lock after 5 s | 248 / 1,228, 0 | 737 / 2,724, 0 |
| Aborts its credit and reserves the debit alone; the lock after 1 s | 433 / 1,141, 0 | 1,283 / 2,714, 22 |
| That with the lock after 3 s | 356 / 1,004, 0 | 670 / 2,772, 0 |

Only the later lock helps reliably, by removing the aborts, so it comes after 3 s and the other variants were dropped. The snapshot also
declines debits whose credit is on its way. The tail stays at seconds: such a balance moves at random within the band of its pending
amounts, and nothing is certain until it leaves the band.

A decline by `WHERE` is a read that the transaction may act on. A shared lock would drain the row, so the transaction reserves an empty
delta with the negated condition, which the escrow already knows how to protect.

## Assignments beside additions

Replicas already wrote deltas in timestamp order. Three other places applied them in arrival order, which only additions permit: the
leader's view of unapplied outcomes, the queued deltas (a heap's iteration order), and snapshot reads of decided prepares. Two commits can
also get the same timestamp when clocks count logically, and each group broke that tie in its own order. The order is now the timestamp
and then the commit's identifier. The first version did not record one-group commits in the escrow; seven of `BankSimulationTest`'s eleven
runs then saw two states of one version.

## Reading a hot row's other columns

A transfer function that first selects the account's product took a shared lock, so calls on one account wounded each other and drained
its deltas. Such a query now reads without a lock and adds the values to the row's delta as a condition. That is safe only where no output
leaves before the commit, so it is limited to transactions that arrived whole. A row that is only read gets an empty delta, and so a new
version. A replay, as after a declined debit, still takes the lock.

## Payroll batches

A transaction deferred at most 64 updates, and only if its commit had arrived. JDBC's `executeBatch` sends no commit and splits a batch
every 255 statements, so 200 updates from another site took 8.7 s. The limit for deltas is now 4,096 and 8 MiB of rows. In an open
transaction, consecutive writes are deferred to the end of their batch and verified by one round of `LockPart`; a failure undoes them with
a savepoint and repeats only that batch. Updates that are not deltas are excluded there, since a later savepoint could not restore them.

## Exact values

The lock of a hot row passed on when a commit was appended, but the successor could not send its row until that commit was replicated. So
`RETURNING` and `FOR UPDATE` ran once per round trip. They now send the row at once; the transaction can't commit unless its predecessor
does.

Not built: passing the lock on at a prepare, for payees in other regions. It needs replicated dependencies between prepares, cascading
aborts, and votes whose timestamp rises after they are logged. A client that updates the hot account first would still hold it during its
trip to the payee, which limits it to about 20 a second.
