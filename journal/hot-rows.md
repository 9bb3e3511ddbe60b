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
`RETURNING` and `FOR UPDATE` ran once per round trip. 25a96deb sent the row at once, and let the transaction fail if its
predecessor did. `FOR UPDATE` then reached 285/s, and `returning` 830 to 890/s. But `muro check --seed 67` showed two clients a balance that never
committed, because its leader was lost. Their transactions failed, yet a client can act on a row before it commits. That is a dirty read, so it
was removed, and those figures below no longer hold.

Built [later](chained-prepares.md): passing the lock on at a prepare, for payees in other regions. It needs replicated dependencies between prepares, cascading
aborts, and votes whose timestamp rises after they are logged. A client that updates the hot account first would still hold it during its
trip to the payee, which limits it to about 20 a second.

## Measurements

Clusters of 3 x 1 nodes, each with its generator on 8 cores of an idle 32-core machine; 6d899963 and 96bf2120 alternately, three runs of
24 s each, on JVMs that had run for 12 s. The command was `muro bench ... --history-rows 20000 --no-audits`. No run of 6d899963 finished
within its limit of 52 s. Nor did the third run of 96bf2120 in the first two rows.

| Scenario | 96bf2120 |
|---|---|
| `hot-keys --rate 10200 --connections 2000` | Not sustained: 9,794 and 9,567 answered a second; home read p50 over 2 s |
| `employer --update-rate 4000 --transfer-form stamped --overdraft-percent 5` | Sustained without aborts; p99 456 and 500 ms above the baseline |
| `employer --update-rate 2000 --transfer-form procedure --home-payees` | Sustained without aborts; p50 102 to 106 ms above the baseline, since it reads `products` and writes a global index |
| `employer --update-rate 1000 --transfer-form returning --home-payees` | Not sustained: 11 to 17% missed. The row is locked during the client's round trip. |

Single runs on a loaded machine:

| Case | Result |
|---|---|
| `stamped`, home payees, 2,000/s, without and with 5% hopeless debits | p99 93 and 200 ms |
| `statement`, all regions, 2,000/s | Sustained; p99 268 ms |
| 100 pgbench clients that read and then update one row, for 8 s | 157/s with 99 retries; every client committed at least 12 times. With `FOR UPDATE`: 285/s. Measured before plain queries [waited for replication](plain-begin.md). |
| 20, 100 and 1,000 updates in one batch of an open transaction, 47 ms from their leader | 65, 52 and 297 to 377 ms, and 100 ms for the commit |

## Why `hot-keys` fell behind

The node loop of the hottest account's leader is 97% busy. About a quarter of its samples are reads of hot rows, each of which waits for
and applies all pending prepares. Those accounts also reach their limit, and 4% of all transfers are refused. Credits are always pending,
so hardly any debit is certain to fail, and the debits queue until they take the lock.

| Tried | Result |
|---|---|
| The lock after 100, 300 or 500 ms | Transfer p50 rose from 0.17 s to 2.8, 0.3 and 2.4 s; the first two also had the next change |
| An undecided commit drops its other prepares at once | Answered 8,966 against 8,263 a second on 2,000 connections, but 8,177 against 8,950 on 6,000 |
| New deltas wait while a row's old debits are decided (simulator) | With a start after 100 ms, p99 fell from 2.7-3.2 s to 0.6-2.7 s, but p50 rose from 102 to 161 ms in two of three cases, with more aborts |
| Reads of one row within 10 ms share an execution, and long waits poll less often | 9,750 against 8,950 a second together. Only the polling was kept, since the other delays every read of a hot row. |

Next to try: a debit that prepares on the condition that specific prepared credits commit. That needs the dependencies between prepares
that exact values need too.

## The convoy at the limit

The write lock after 3 s was itself the collapse. Each old debit drained the row, was admitted and prepared, and the next drained it again: eight debits a second.
`DeltaTest.busyAccountsAtTheirLimitFormNoConvoy` sends 500 transfers a second, mostly among three accounts whose balances are below their amounts in flight.
Virtual ms, p50 / p99, for three seeds:

| Variant | 1 | 2 | 3 |
|---|---|---|---|
| The earlier rules | 234 / 3,230 | 319 / 23,539 | 180 / 3,080 |
| A replay reports the commit's decline without waiting again | 234 / 3,221 | 298 / 21,027 | 180 / 3,082 |
| Also: an undecided commit drops its prepares after 20 ms and reserves only the debit | 242 / 2,924 | 445 / 12,798 | 224 / 3,326 |
| That, and the lock only if the row's queue stands still for 3 s | 242 / 2,959 | 328 / 3,874 | 219 / 3,197 |
| ... and debits may not overtake each other | 883 / 2,822 | 1,047 / 3,345 | 437 / 3,545 |
| ... or the queue closes to new transactions after 1 s | 859 / 2,574 | 407 / 1,989 | 318 / 2,500 |
| ... or after 2 s (chosen, since nothing else prevents starvation) | 633 / 3,687 | 403 / 2,454 | 263 / 2,395 |

Wrong guesses: that first-in, first-out would help, and that a queue could close by arrival at the row. Two such queues deadlock, and p99 reached 54 s.
They close by the transaction's age. Declining against the available balance would end the waits, but reports a balance that no snapshot has.

Reads then took two thirds of the hottest leader's node loop. Equal ones now share an execution per 8 ms, only on rows with four prepares, where they wait
for a round anyway. The scenario's pools had allowed 25 ms per read, less than that round, and now allow 300 ms, and 1 s per update. On 3 x 1 nodes with eight cores, single runs
at 10,200/s missed 16% before (2,500 connections), 0.37% with the new queue (3,119), and none with shared reads too (4,079). Reads still had a p99 of 4.4 s there.
