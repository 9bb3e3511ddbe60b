# Audits and schema changes that took over 20 s

## Problem

`muro check --seconds 340` failed on seeds 61 to 64 because batch audits and index changes passed the clients' 20 s
timeout, and rewrites the 60 s allowed for recovery. Each run has an 8-core virtual machine for five or six nodes and the
clients, at a load average of 10 to 15. The first guess was that scans of two column groups were the only cause.

## Causes

A log line for each rewrite phase, and thread dumps of the query tasks, showed these.

| Evidence | Cause | Change |
|---|---|---|
| Batch audits had a p90 of 7 to 9 s. | Two column groups, and a sliced table in a rewrite, were read as rows. | Each group has blocks, which `ColumnGroupMerger` joins by key. |
| Most phases drained for 1 to 18 s, and worked for 0.2 s. | Each of five phases waited for every read-only block in the cluster, since it might yet read the table. | A fence records the leader's clock, and spares exact snapshots below it. Only `clearing` waits for them. |
| Drains still took 1 to 4 s. | They waited for every open writer. | One that has named only other tables gets 0.5 s. |
| The task with the permit was paused in 15 of 22 samples. | The throttle took the compilers' and the collector's CPU time for tellers'. | It counts Java threads only. |
| Joins of 20,000 rows took up to 16 s. | Permits were first come, first served, and a small query needs many turns. | A task queues behind those that have done less work, for at most 1 s. |
| All five auditors were slow at once, during a backfill or trim; the next audit took 1.7 s. | A scan just below a bulk write opened an iterator for each row's old version. This is inferred from the code and the times. | `HistoryCursor` steps one iterator. |
| After a restart of all nodes, over half of the sampled tasks read rows, most on one node. | Probably a copy that could not open a view within 0.4 s, after which its whole chunk was read as rows. | The scan tries the blocks again after 1, 2, 4, ... rounds. That was a wrong guess, or a small part: the samples did not change. |
| The same samples, and merges that failed because a table's parts had different voters | The task ran at a copy of column group 0 that lacked another part, and read that in rounds of 128 to 256 KiB. | Copies with all parts are preferred. Without one, up to four parts each get a whole round's bytes. |

## Rejected

| Option | Why |
|---|---|
| Let a reader that has not used the table fail with 40001 if it does later. | A transaction that only reads must not fail so. |
| Move a reader to the newer catalog between statements. | It needs a rule for each pair of forms, and slices share key spaces. |
| Have the reader check the catalog's version at its timestamp. | The table's groups could still write below that timestamp after a failover with wrong clocks. The bound in the fence is local to each group. |
| Let a scan use a block from a newer view of the store, which saves it a trip to the node loop. | A collected tombstone would be invisible if the snapshot's pin were lost. |

## Results

Single runs, whose timing is not reproducible, so the changes are not measured singly.
[Checking the promises](promise-check.md) has the final runs.

| Build | Timeouts in seeds 61, 62, 63, 64 |
|---|---|
| Before, with the ledger's clients added | 13, 8, 13, 1 |
| Column groups from blocks | 9, 0, 7, 2 |
| And fences that spare snapshots | 22, not run, 0, not run |
| And the throttle and the queue | 0 and 10 in two runs, not run, 0, 0 |

## Audits right after a load

The first audit of most runs on 300,000 or more postings also timed out, and later ones were quick. `EXPLAIN` showed
`rows=1` for the postings and four lookups for each, because statistics lag a load by up to 10 s. A table that was last
seen empty now counts as 100,000 rows.

## The remaining timeouts

Seeds 61, 63 and 67 still failed. `EXPLAIN ANALYZE` beside a run showed the batch audit at 30 ms to 1 s, with outliers of 10 s and
more on the same plan, so the planner was a wrong guess. A wall-clock profile after a restart of all nodes showed the cause. In 20 s,
head office's tasks waited 206 s for its one permit, whose holder paused for 12 s and worked for about 5 s.

| Cause | Change |
|---|---|
| The throttle left all queries together a sixth of the permit. Twelve auditors with cold blocks need more, so their queue grew. | Each query beyond two adds a sixth. |
| A long task was overtaken for up to 1 s after each wait for a read, and concurrent scans wait for a new view at most blocks. | It is overtaken once per time slice, for at most 0.2 s. |
| After a partition, two or three nodes drove one backfill and repeated each other's batches. By the code, an answer that took over 4 s could be lost too. | A worker keeps its latest answers. |
| One conflict halved a batch, although the retry is older than the tellers and usually commits. | It halves from the third attempt, down to an eighth. |
| A rewrite was refused after 5.2 s, 3 s after its fault had ended. Inferred: a lock wait, then a call whose timeout the earlier stall had shortened. | Past 5 s, such a call gets its full timeout. |

With all of them, seeds 61 to 64 passed. The slowest batch audit took 14.9 s, after a restart of all nodes, and the slowest rewrite
37 s, across a fault of 16 s. They were not measured singly. A log line per batch then showed single attempts of 2 to 8 s, which fits
the pause of large commits during a move. A commit that has read, and so holds locks, is now paused for at most 0.8 s.
