# `muro check` misses time limits on saturated cores

- **Found by:** `muro check`, once it excused only the failures that a fault explains.
- **Symptom:** With all nodes and clients on six cores, some runs have a few late calls among about 200,000. No run lost an update or gave a wrong answer.
- **State:** Partly open. [Shared waits](shared-waits-miss-deadline.md), [refusals after a start](late-refusal-after-start.md) and
  [slow prepares](slow-prepare-causes-refusal.md) are fixed.
- **Test:** `FaultRoundTest`. Its round of ten faults is an expected failure only for late answers: at most 20 per anomaly, each during a fault or the 10 s after it.
  A wrong SQLSTATE, a refusal without a fault, a connection that is dropped before its timeout and an incomplete run fail it.
  It once tolerated `NO_RECOVERY` and an unreadable final state, which skips the checks for lost updates. Its short run, and its round of the two slow and the two joining faults, tolerate nothing.

**A stale read was refused after 7.1 s** (fixed). It waited 3.4 s for a fresh snapshot, rejected its stale one and tried fresh ones again. Rounds that met new prepares took 0.4 s each,
so it passed 5 s and got a new timeout. The optional fresh snapshot now gets 2 s, and is not tried again during the same outage. Reusing its timestamp was rejected: a batch has one deadline, but may commit between two reads.
`RefusalDeadlineTest.staleReaderIsRefusedInTimeAlthoughEachFreshRoundMeetsNewPrepares` took 5.3 s without the fix. Random readers on 44 simulated seeds had not shown it; their latest refusal took 4.3 s.

| Open report | Cause |
|---|---|
| A batch audit exceeds 20 s | Sampled stacks show a queue and no hang. After several nodes restart, compilers take 40% of the CPU, and the query tasks of all nodes together get a quarter of a core or less. A [lack of memory for blocks](memory-shortage-stalls-scans.md) multiplied their work, which is fixed. |
| Batch audits exceed 20 s in bursts, without a restart | A rewrite's trim deletes rows ahead of the scan, above its timestamp. Such blocks serve only that timestamp, so each audit builds its own. In one burst, a node built 640,000 rows in 20 s with 3.1 s of CPU time, and kept 18 of the 100 blocks. Each scan builds a row at most once. |
| 57P03 and 40003 without a fault | One source was [a snapshot that missed a slow leader](unproven-snapshot-gets-57p03.md). With ten nodes on four cores, starved leaders also answer nothing for over 3.4 s. |
| `SLOW_RECOVERY` after `outage-restart` | At load averages of 90 to 150 on 32 cores, the process needed 9.2, 14.6 and 16.8 s to open its port. Service followed 1.6, 4.1 and 0.2 s later. |
| `LATE_REFUSAL` of a fresh statement, after up to 10.7 s | Mostly at or beside a node that had just started, under the same load. Not diagnosed. |
| A stale read exceeds 20 s | Seen twice at 01402755 and before, and in none of the runs below. The cause is unknown. |

Two reports were errors of the checker. A client can read a killed process's last answer after its exit, and so loses the connection only in its next
call. And a statement that has run for over 3 s before any fault [can't be refused in time](refusal-after-long-lock-wait.md). Counting from the *last*
fault was too loose, as a reviewer showed; it counts from the first.

## Runs

Unless noted, each had `--seconds 340`, all faults and all workloads, on six cores of a busy machine. Odd seeds use 5 sites of 1 node, and even ones 3 of 2.
All but the first five and those of b5e29639 and dd50a7aa had a stack sampler in the nodes.

| Build | Seeds | Result |
|---|---|---|
| 2a928ee2 | 61 to 64, 811 | All failed: 24 `LATE_REFUSAL`, 13 `CONNECTION_LOST`, 1 `NO_RECOVERY` |
| 2a928ee2 | 63, 61 | Both failed: 6 `LATE_REFUSAL`, 5 audit timeouts. The sampler's `dumpThreads` crashed a JVM in each. |
| 8160e348 with part of the fixes | 61, only `kill-all`, 200 s | 4 `LATE_REFUSAL`, 1 `LATE_INTERRUPTION`, 1 timeout of an index change |
| 57014838 | 63, 64, 61 | Passed |
| f6084e0b with the fix for slow prepares | 811, 62 | Passed |
| The same, rebased | 41, only `kill-all` and `old-majority`, 240 s | Passed |
| b5e29639 | 61 | 1 `LATE_REFUSAL` of a stale audit |
| b5e29639 | 62, 63 | Passed |
| 7a8c8104 before its rebase | 64, beside a build | 4 `LATE_REFUSAL`, 10 `UNJUSTIFIED_REFUSAL`, 2 audit timeouts |
| The same | 811 | Passed |
| The same | 61 | 1 `LATE_REFUSAL` of a stale read, 3 audit timeouts |
| dd50a7aa | 61, 64 | Passed |
| Before c152625c, load average about 90 | 901 on 3 × 1: slow nodes, joins and `outage-restart` | 1 `SLOW_RECOVERY` |
| c152625c, about 140 | 903 on 3 × 1: four kinds of faults | 2 `SLOW_RECOVERY`, 4 `LATE_REFUSAL` |
| The same | 902 on 5 × 1: one round of all 15 faults | 21 `CONNECTION_LOST`, 4 `LATE_REFUSAL`, 4 `UNJUSTIFIED_REFUSAL` |
| Before the [fix for rewrites](slow-index-after-restart.md), on three or four shared cores | 31001, 31002, 41011 | All failed: rewrites of up to 113 s, an audit over 20 s, an `UNJUSTIFIED_REFUSAL` |
| With it, on four cores and with the quick compiler | 61001 on 5 × 1, 12 faults | 24 `CONNECTION_LOST` of batch audits, 1 `NO_RECOVERY` by those and a rewrite of 59 s, 1 [`LATE_REFUSAL`](refusal-after-long-lock-wait.md) |
| At protocol version 9, on four cores beside other tests | 1 on 3 × 1: the three rounds of `FaultRoundTest`, and its last one once more | Passed |
| 579a3534 | 30011 and 30013 on 5 × 1, 30012 on 3 × 2: one round of all faults | [30011 failed](memory-shortage-stalls-scans.md): 1 `CONNECTION_LOST`, 1 `NO_RECOVERY` |
| With that fix, on four cores, at load averages of 60 to 78 | 30011 on 5 × 1 | Failed, from `kill-all` on: 12 `CONNECTION_LOST` of batch audits, 1 of a rewrite with its `NO_RECOVERY`, 2 `LATE_REFUSAL`. Not traced. |

**The batch audits of seed 61001** had a median of 0.3 to 4 s in most intervals, and timed out in bursts. On idle cores, five concurrent audits of tables of that size take 1.3 to 2.4 s without blocks.
A further run had `EXPLAIN ANALYZE` beside it and extra rows, so its verdict does not count. Its only slow audits, of 7 to 13 s, followed `kill-all`: five JVMs started on four cores, and all gateways sent
their scans to one node. The payloads compress twentyfold, and chunks are cut by stored bytes, so each table was one chunk. Cutting by rows was not tried.

One warm-up of payday on `region`, on a busy machine, also retried 1,790 errors 57P03 without a fault. Their cause is not known.

## The runs that the manual listed

| Seeds | Cores | Result |
|---|---|---|
| 912, 913 | 32, at load averages of 11 to 54 | Passed |
| 901 to 903, 911 | 32, at 90 to 150 | Failed: processes that needed 9 to 17 s to start, refusals after up to 10.7 s or without a fault, slow audits and a slow rewrite |
| 31001, 31002, 41011 | Three or four, shared | Failed: rewrites of up to 113 s, an audit over 20 s, and a refusal without a fault |
| 61001, with faster rewrites | Four, for five nodes and the clients | Failed after 12 faults: 24 audits over 20 s, a rewrite of 59 s, and a refusal after 5.01 s |
| 62001, 62003 to 62005 | Five each, side by side | Failed: 4 to 10 calls that ended with 08006, of which nearly all listed ones were audits over 20 s. Three had refusals after up to 7 s, and in one an auditor was still unserved 60 s after a restart of all nodes. |
| 61002, 62002 | Four; five | Stopped before their verdicts |
