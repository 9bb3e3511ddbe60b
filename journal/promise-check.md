# Checking the promises against real processes

## Problem

The simulator covers the protocols, but not RocksDB, Netty, the SQL sessions or their wiring. Nothing had checked the
promises as a client sees them. `muro check` was written from the contract before its author read the transaction code.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Version order | The final value of each list; every read must be a prefix of it. | The longest read, as in Elle: it misses lost updates that nobody read. |
| Real time | Freshness is checked per list. | Real-time edges in the graph: they test strict serializability, which is not promised. |
| Phantoms | Each insert stores the count that it saw. | A capacity limit: it detects only the last of the conflicting inserts. |
| Outages | Probes that stay with one region. | Gaps between a worker's successes: a success in another region hides the outage. |

## Can it fail?

Against PostgreSQL 15 it passed (22,973 calls). A build with two planted bugs, no validation of reads at commit and no
stale-read notice, gave in one 20 s run: 108 lost updates, 142 invalid reads, a cycle, 34 predicate write skews, 9,699
outdated reads and 242 answers at a cut-off site. That run also had one `CONNECTION_LOST`, which was not investigated.

## Runs

Five sites of one node, on a shared 32-core machine with a load average of 15 to 40. Each run is on a later build. The
outage is the longest at a healthy site, over the faults of a single site.

| Seed | Seconds | Faults | Calls | Outage | Result |
|---|---|---|---|---|---|
| 1 | 45 | 0 | 23,442 | | 2,016 `WRONG_STALE_TIMESTAMP` |
| 2 | 170 | 8 | 89,273 | 2.52 s | 6 `LATE_REFUSAL` |
| 3 | 200 | 12 | 89,270 | 2.67 s | 1 `LATE_REFUSAL` |
| 4 | 200 | 15 | 108,034 | 1.99 s | 1 `LATE_REFUSAL` |
| 5 | 200 | 11 | 112,451 | 6.37 s | 1 `CONNECTION_LOST`, the checker's error |
| 6 | 200 | 11 | 112,893 | 3.03 s | 3 `LATE_REFUSAL` |
| 7 | 200 | 12 | 137,204 | 2.39 s | Passed |
| 6 | 200 | 9 | 140,625 | 2.02 s | Passed, with audits of up to 20 s |
| 9 | 200 | 9 | 133,611 | 2.28 s | 1 `LATE_REFUSAL`, of a throttled audit |
| 9 | 170 | 11 | 118,763 | 2.29 s | 2 `LATE_REFUSAL` (5.7 s, and up to 7.1 s) under `partition-pair`; finding 7 |
| 9 | 170 | 11 | 120,875 | 2.30 s | 2 `LATE_REFUSAL` (6.9 s) under `old-majority`, at ccf37ea; finding 8 |
| 21 | 150 | 8 | 96,635 | | Only `partition-pair` and `old-majority`: 2 `LATE_REFUSAL` (6.5 and 6.9 s); finding 9 |
| 22 | 150 | 10 | 72,098 | 2.39 s | Passed, on three sites of two nodes and the same build as seed 21 |

## Independent check of 7bdc15d

Run once each and in parallel, at a load average of 17, by someone who wrote only findings 7 to 9 and their fixes.

```sh
bin/muro cluster start --dir D --sites 5 --nodes-per-site 1
bin/muro check --dir D --seed 9 --seconds 180 --history D/history.json
bin/muro cluster start --dir E --sites 3 --nodes-per-site 2
bin/muro check --dir E --seed 10 --seconds 180 --history E/history.json
```

| Cluster | Faults | Calls | Moves | Outage | Result |
|---|---|---|---|---|---|
| 5 × 1 | 11, of all 10 kinds | 124,964 | 67 | 2.30 s | Passed |
| 3 × 2 | 11, all kinds but `partition-pair` | 82,873 | 44 | 1.98 s | **Failed**: 3 `UNEXPECTED_SQLSTATE` |

Neither run had a lost update, a wrong answer or a late refusal. The failure: `hq` was cut off from 76.7 s, and `hq-1`
was killed at 80.8 s. Three transfers that began on `hq-2` at 80.6 s got 40003 at 81.5 s, and none was applied. Their
commits were evidently in flight to `hq-1`, so `hq-2` could not know the outcome. The SQLSTATE table allows that, but
the checker demands 57P03 at a cut-off site. The checker was not changed and the run was not repeated. A gateway could
avoid it by sending no commit to a group whose majority it knows to be unreachable.

## Findings

1. **Stale notices named a time in the future**, by up to 1.25 s, and the result lacked updates acknowledged before it.
   A new leader raised its clock to the group's ceiling. Clock handoffs had just removed that for planned changes; the
   simulator still showed 256 ms after an election and 79 ms after an expired read lease. Capping the label at the wall
   time would have broken the order of labels. The leader now waits the rest of the ceiling out (`ClockLeadTest`).
2. **57P03 took up to 7 s**, because each call of a statement had its own 3.4 s. The first fix shared the time between
   all calls of a node; it failed three existing tests, since one lost message then shortened unrelated calls. The budget
   is now per transaction. Later runs showed that a lock wait renewed the whole timeout and that a distributed query
   started over, so a call also gives up after 0.6 s once most copies are known to be unreachable (`RefusalDeadlineTest`).
   A statement that is slow for another reason and then meets a lost majority still gets its refusal after more than 5 s.
3. **Rows stayed locked for 1 s after an election**, as the new leader waited before it asked about inherited prepares.
   It now recovers them at once (`FailoverTimeTest`).
4. **A schema change stalled all tables of its groups for 2 s or more.** Every rejected session queued for the catalog's
   lock. One per node now fetches the version (`SingleFlightTest`).
5. **An interrupted `CREATE UNIQUE INDEX` counted as existing**, so a retry with `IF NOT EXISTS` reported success although
   the rows were never checked. Found by reading, while adding index builds to the load (`SchemaChangeTest`).
6. **Analytic tasks were throttled for each other's pauses**, so audits took up to 20 s instead of 0.3 s. No checker
   reported it; the low number of audits in the report did (`CpuPermitTest`).
7. **A stalled schema change blocked healthy groups for 4.6 s.** `CREATE INDEX` fenced the reachable groups and then
   waited for one without a majority, holding the catalog's lock. Rejected statements waited for that lock, and were
   retried and refused only then. A change now first commits an entry in every group and waits for its prepares
   (`StalledSchemaChangeTest`). A lease is no proof, as it outlives its majority by 1 s. A fault between this check and
   the fence still stalls the groups. A failed backfill also removes its index in the background; that has no test.
8. **A lost task cost 3 s before the restarted query's own 3.4 s**, as inferred from the times in the logs. A task
   request now fails once its node is unreachable (`RpcTaskTransportTest`).
9. **Waits did not share their timeout while all nodes were reachable**, as when restarted replicas are recovering.
   They now do, with at least 1.2 s each (`RefusalDeadlineTest`). That fits the late `DROP INDEX` of seed 21. Its late
   audit may instead have been retried, which gives a read a new timeout. The complete fix is one deadline per
   statement, passed to retries and remote tasks; it is not built.

## Errors of the checker

- A client with 3 s of think time met its dead connection after the fault had ended. The first loss after a kill is now
  expected; a second is still reported.
- An audit 44 ms into a run counted two of three regions' accounts. The likely cause is a stale snapshot from the middle
  of the load, but that run kept no history. Clients now start when stale reads see the load, and an incomplete result
  without a notice still fails the run.

A second reader found both changes too loose, and tightened them:

- The exception for idle connections also covered pauses, refused connections and connections opened after the fault.
  All three are reported again.
- The wait for stale reads had removed the check of fresh reads just after the load, and a fresh answer could end it.
  Every node must now return the whole load to a fresh read, and then to a marked stale read.

The short count was reproduced as a valid stale snapshot, in 60 loads of three 40-row inserts on three sites. All 193
unmarked counts were 120. The 167 marked counts were 0, 40, 80 (34 times) or 120, and each agreed with its timestamp.

## The last commit

Two changes to `muro-replica` followed those runs. At c80231b, which has them, `muro check --seconds 170 --seed 11` on
5 sites × 1 node passed: 11 faults, 122,900 calls and 64 moves. The longest outage under a single-site fault was 2.18 s,
the probe's own latency included.

## The 40003 at a cut-off site

The system was wrong, not the checker. The SQLSTATE table allows 40003 once a commit may have reached a log, but P4 says
that a site which knows of its cut refuses writes. The gateway kept offering the commit to the site's own replica. It now
sends no commit to a group whose majority it knows to be unreachable (`RefusalDeadlineTest`).

Seed 10 on 3 × 2 nodes then had no such error and no late refusal: the slowest of 2,283 took 4.45 s. It failed on
something new. `CREATE INDEX IF NOT EXISTS` found the index and succeeded 0.6 s after its site was cut off, under a valid
lease. That is a fresh read, but the client sees a confirmed schema change. Such a statement now commits an entry too.

A second reading of the checker's exception for idle connections, of its wait for the load, and of the fault rate in
`FaultRun` (15 to 120 steps times 13/15) found nothing to change.

After both fixes, each run once, by their author, at load averages of 48 to 73 on 32 cores:

| Cluster | Seed | Faults | Calls | Refusals | Slowest refusal | Result |
|---|---|---|---|---|---|---|
| 3 × 2 | 10 | 10 | 74,321 | 2,507 | 3.64 s | Passed |
| 5 × 1 | 9 | 8 | 123,476 | 5,422 | 3.70 s | Passed |
| 5 × 1 | 21 | 7, only `partition-pair` and `old-majority` | 87,387 | 6,675 | 4.89 s | Passed |

## Independent check after 5040d9b

By a model that wrote none of the system except the fixes below.

| New since 5040d9b | On real processes before | Added |
|---|---|---|
| Deltas, escrow, row cache, write-behind | Every transfer | Power loss again |
| Merges | None: the 4 runs at 5792a6c had 177 moves and no merge | Forced splits and merges |
| Column groups, slices, paths, rewrites | Only an index build | Random `ALTER TABLE ... SET` on five tables |
| Column blocks | Tables of about two blocks | Counts over tens of thousands of interleaved rows |
| Packed and staged commits | None | Inserts of up to 3,000 rows, and of 8.8 MB |

Still unchecked there: wrong wall clocks, one-way partitions, large updates and deletes, `COPY`, `ADD COLUMN`, added
constraints, views, cancelled moves, and stale reads of the large inserts.

Each run had an 8-core virtual machine to itself. Their speeds differed, and several were saturated.

```sh
bin/muro cluster start --dir D --sites 5 --nodes-per-site 1    # or 3 and 2
bin/muro check --dir D --seed S --seconds N --history D/history.json
```

| Build | Seconds | Seed | Cluster | Calls | Result |
|---|---|---|---|---|---|
| 5792a6c, old workload | 180 | 31, 33 | 5 × 1 | 127,741; 121,955 | Passed |
| | | 32, 34 | 3 × 2 | 93,279; 75,530 | Passed |
| f49e16c, new workload without staged inserts | 220 | 41 | 5 × 1 | 164,758 | Passed |
| | | 42 | 3 × 2 | 107,814 | Passed |
| | | 43 | 5 × 1 | 156,306 | 2 `CONNECTION_LOST`; finding 11 |
| | | 44 | 3 × 2 | 73,691 | 1 `WRONG_ROW_COUNT`, 3 `CONNECTION_LOST`, `NO_RECOVERY`; 10, 11 |
| 7b0e5ac with fixes 10 and 11 | 200 | 41 | 5 × 1 | 134,234 | Passed |
| | | 42 | 3 × 2 | 46,157 | `NODE_EXITED`: a restart found its port in use. The base port was in the machine's ephemeral range; later runs used 6000. |
| | | 43 | 5 × 1 | 85,612 | 14 `CONNECTION_LOST`, 3 `LATE_REFUSAL`, `NO_RECOVERY`; 14, 15 |
| | | 44 | 3 × 2 | 86,548 | Passed |
| 0e96e30 before its last rebase | 200 | 42 | 3 × 2 | 79,443 | Passed |
| | | 43 | 5 × 1 | 150,438 | 1 `CONNECTION_LOST`; 14 |
| | | 45 | 5 × 1 | 113,944 | 1 `CONNECTION_LOST`; 12 |
| | | 46 | 3 × 2 | 105,057 | 2 `LATE_REFUSAL`; 13 |
| 393c721 | 200 | 43, 45 | 5 × 1 | 131,514; 113,927 | Passed. Nothing had fixed 14, so seed 43 passed by timing. |
| | | 47 | 3 × 2 | 81,119 | Passed |
| | | 46 | 3 × 2 | 87,937 | 1 `LATE_REFUSAL`; 13 |
| 37bae9a, the final check | 340 | 61 | 5 × 1 | 182,747 | 1 `LATE_REFUSAL`, 14 `CONNECTION_LOST`, `NO_RECOVERY`; 13, 14 |
| | | 62 | 3 × 2 | 140,893 | 5 `LATE_REFUSAL`, 1 `CONNECTION_LOST`; 16, 14 |
| | | 63 | 5 × 1 | 235,231 | 1 `LATE_REFUSAL`; 13 |
| | | 64 | 3 × 2 | 150,009 | 2 `LATE_REFUSAL`, 3 `CONNECTION_LOST`, `NO_RECOVERY` behind a rewrite of 59 s; 13, 14 |

**All four final runs failed.** They had 39 faults, of all ten kinds, and 89 merges. Every report concerns time: none
is a lost update, a wrong total or another wrong answer. Reports were assigned to 13 and 14 by their client.

10. **`UPDATE` reported 0 rows for an existing account.** The table was sliced by balance. The lookup read the slice
    from the key-only fragment and then found no row there. The inferred cause is a lost lock, after which another
    transfer moved the row. The lookup now fails with 40001 (`PartLookupTest`).
11. **`DROP INDEX` took over 20 s beside audits of another table**, since each phase waited for every long query. A single
    query now delays only the rewrites of its tables (`TableLayoutTest`).
12. **A schema change behind a stalled rewrite waited for the end of the partition** instead of failing with 57P03
    (`StalledSchemaChangeTest`). The tests of 10 to 12 were each run without their fix, and failed.
13. **Open: `muro.fragments` takes 21 s at a cut-off site**, as it waits for the sizes of unreachable groups. Wrong
    guess: that the `CALL` after that query was what waited. A forced move now checks the system group first and is
    refused in 0.1 to 0.7 s, which has no test; seed 46 failed again, and `psql` then showed the view.
14. **Open: slow statements exceed the clients' 20 s socket timeout.** An index change queues behind a rewrite of its
    table, and each takes 5 to 50 s under this load. A scan of two column groups uses no blocks: 50,000 rows took 0.6 to
    1.2 s on an idle cluster, and the audit up to 20 s or more on a saturated one, where queries are throttled.
15. **Open: the checker counts the 5 s for 57P03 from a statement's start.** Audits that had run for over 3 s when the
    fault began were reported, although docs/reference/guarantees.md counts from the stall for them.
16. **Open: five ordinary statements got 57P03 after 5.9 to 8.1 s**, all within 40 ms. After `old-majority`, four groups
    had no leader for up to 8 s while a node waited for their snapshots, which first overlapped its older copy of another
    group. Why the refusals were late was not established.

No limit of an existing client was changed. The two new clients that rewrite and move have a 60 s timeout, and a forced
move may fail with 42704, 55000 or 55006. No second reader has checked these additions.

Power loss was repeated at f49e16c (seed 51, and the benchmark) and at 37bae9a (seed 65), with the write-behind store.
Nothing was lost; docs/internals/simulation.md has the counts.

## Independent check up to 0d554267

The default load now includes the `ledger` and `interruptions` workloads, so it is heavier than in the runs above. No
limit was changed. The table lists the last runs of `muro check --seconds 340`, each with all nodes and clients on 8
cores. Of seeds 61 to 64, the odd ones use 5 sites of 1 node and the even ones 3 sites of 2.

| Commit | Passed | Failed |
|---|---|---|
| b3947203 | 61, 62, 63 | A second run of 61; 65 (`batch-auditor` timeouts) |
| 95dd57e6 | 61, 63 | 67: two `INVALID_READ` |
| d0faa170 | 61, 62, 64 | 63: the backfill of a `clustering_path` rewrite took 59 s, and `rewriter` timed out |
| 0d554267 | 62, 64 | 61: one `batch-auditor` timeout after all nodes were killed. 63: `NO_RECOVERY` of `rewriter` after a partition of `hq`, cause not examined. 67: four `batch-auditor` timeouts |

17. **A dirty read at a cut-off leader.** `RETURNING` and `FOR UPDATE` returned balances that included writes which never
    committed. Both transactions ended with 40003. Commit 0d554267 removes that behavior. One more run of seed 67
    reported no `INVALID_READ`, which is weak evidence, as most runs before the fix reported none either.
18. **A stale read contained a payment that began 7 ms after the read's timestamp**, fixed in 75098036. See
    [the search for the wrong answer](wrong-answer-hunt.md).

Findings 13 and 16 did not recur in the runs of the last two commits. Finding 14 is rarer
([slow audits and rewrites](slow-audits-and-rewrites.md)) but open, as is 15. No second reader has checked the `ledger`
workload's checker.

Simulation sweeps at 75098036 had no failure: 352 seeds of the bank test, 180 of schema changes, 662 of random faults and
1,202 of Raft. They were not repeated at 0d554267.

## Runs after b3ca7f2b

As before: `--seconds 340`, each run on an 8-core virtual machine. Every such run is listed.

| Build | Passed | Failed |
|---|---|---|
| b3ca7f2b, with a profiler and an extra auditor | | 61: four `batch-auditor` timeouts. 63: `LATE_REFUSAL` of `rewriter`, after 5.2 s |
| 6a4a4318 before its last rebase, with [their fixes](slow-audits-and-rewrites.md#the-remaining-timeouts) | 61, 62, 63, 64 | |
| 03edf028 before its last rebase | 67 | |
| 7cbcd6f3 | 62, 63, 64 | 61: two `LATE_REFUSAL` |
| 9090b5fe, with the rule below | 61, 62, 63, 64 | |
| 1e739659, with the original rule | 61, 62, 64 | 63: one `LATE_REFUSAL` after 5.1 s, of a call that began about 4 s before a wipe |

**The checker's rule changed after that failure (finding 15).** Two transfers had queued for a hot row for 3.7 and 4.2 s when their site
was cut off; a rewrite had sliced the table by balance, so its updates were no deltas. They got 57P03 1.9 s after the cut. The rule
demanded it 0.8 and 1.3 s after a cut that a site may take 2 s to notice, which no implementation can meet. It became what
docs/reference/guarantees.md already said: if the first fault of a statement begins more than 3 s after its start, the 5 s count from that
fault. That is looser for these statements, and unchanged for all others. The earlier failure of seed 63 would still be reported. A
model that had not written the change checked and accepted it. Its own run of seed 811, at a load average of 100, failed in a way that
the rule does not excuse: an `ALTER` got 57P03 after 5.6 s, for a group that had just recovered and was being merged. That is open.

**The original rule is back.** A wrong test may only be replaced with one as strict, and this one was not. So finding 15 is open, and
the four passes at 9090b5fe do not count against the original rule.

Finding 14 is not closed. In the failed run, three batch audits reached their 20 s timeout after all nodes were killed. The checker
excused them because they had begun before the last node was up. A profile of that situation, on an overloaded machine, no longer
shows the throttle: tasks wait for the permit, for views and for rows while the JVMs compile and all blocks are rebuilt.

## Ingested runs, prefix filters, domains and MERGE

By a model that wrote none of this code, except the fix below. The clusters shared six cores, at load averages of 45 to 85 on 32, so no time
here is a measurement. The clients are Python programs outside the repository. Each knows the exact content of its rows, and a marker row decides each
unknown outcome. After the faults, each group's leader moves to every site in turn, so that every copy is compared.

| Path | Check | Evidence of use |
|---|---|---|
| Ingested runs | `COPY` of 600 to 3,000 rows of 1 to 4 KiB around single rows, among deletions, `TRUNCATE`, `DROP`, splits, moves and merges. A kill waits for an undo record. | RocksDB's logs list the runs. |
| Prefix filters, sibling scans | Prepared reads of one parent's rows in four orders, with long integer and text keys | `muro_direct_queries_total`, and the loaded classes |
| Slices of a table with column groups | Writes of each column during online and transactional changes of the slices | The loaded classes |
| `MERGE`, domains | Transfers with a trigger, savepoints and handlers. A row without a unique key is inserted once. No row violates a domain's new check. | |
| Batches, advisory locks | Each batch adds 1 to each row. A counter that is read and written in two transactions has no duplicate. | |

| Commit | Run | Result |
|---|---|---|
| 3b3d3668, before the fix in f9049172 | Wide rows, three kills of all nodes | **One row lost on one copy**, so the check finds that bug. |
| 3b5b58b2 | All paths, 6 faults, 59,526 comparisons, 186 runs; then a restore with two kills of all nodes | Passed. No kill before the restore met an undo record. |
| 3b5b58b2 | The stores of 6f7f409a after SIGKILL, then two more kills | Passed |
| 3b5b58b2 | 350,000 reads with 229,000 mirror hits, then transfers in 11 forms, on 3 × 2 nodes under faults | Passed |
| 3b5b58b2 | 145 random schemas with `MERGE`, against PostgreSQL 15 | Equal rows. In 10 statements that fail in both, the SQLSTATE differs, as 23514 for 23505. |
| b0bb9f74 | All paths, 6 faults, 5 undo records at the kills; then the restore | Passed |
| b0bb9f74 | A recorded history of 21,561 calls on 4 sites, with old and wiped disks | **One call without an answer**; finding 19 |
| b0bb9f74 | A majority away for over a minute, which outlasts the expiry of outcomes | Passed |
| ef7718fa | All paths, 12 faults, 198,484 comparisons, 258 runs, 11 undo records at the kills; then the restore | Passed. Two recoveries of a lost disk took 47 and 62 s. |
| ef7718fa | The recorded history on 4 sites | **No recovery** after `old-majority`, so the history was not checked; finding 20 |
| ef7718fa | The same without `old-majority`: 6 faults | Passed |
| ef7718fa | Transfers in 11 forms; three runs of short reads under faults, of which one had mirror hits (46,700) | Passed |
| ef7718fa | 35 schemas with `MERGE` and 3 of random migrations, against PostgreSQL 15 | Equal rows; two other SQLSTATEs |

19. **A client that connected while a node restarted itself never got an answer.** The node marked its descriptors close-on-exec, and then
    prepared `execv` while other threads still accepted connections. The new process inherited such a socket and never read it. `close_range`
    now also unshares the descriptor table. `ProcessRestarterTest` inherited 158 descriptors without that.
20. **Open: [a copied data directory can block the cluster](bugs/copied-directory-blocks-restart.md).**

Three runs of short reads at ef7718fa made under 6,000 reads, against 350,000 at 3b5b58b2. In a fourth, just after the load and its `ANALYZE`, a join by key had a
distributed plan for an estimated 1.4 million rows, and took 14 ms. A run that began 15 s after the third made 162,000 reads in 15 s. The probable cause is that [`ANALYZE` reached other nodes late](bugs/analyze-reaches-nodes-late.md).

Wrong guess: four statements timed out after 45 s in the first run, which looked like a lost lock. The checker had left a transaction
open after an error under a savepoint, which keeps its locks. They did not recur once it rolled back.

Not checked: real-time priority, which needs pinned nodes; power loss; at ef7718fa, the stores of 6f7f409a.
