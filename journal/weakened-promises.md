# Weakened and contradictory promises

An audit of the history listed promises that the manual had weakened, and statements that contradicted each other. This is where each stands.

| Promise as made | Verdict |
|---|---|
| 57P03 within 5 s | Several causes are fixed, such as [shared waits](bugs/shared-waits-miss-deadline.md). For a fault that begins late in a statement, [no fix is possible](bugs/refusal-after-long-lock-wait.md). |
| The same at a paused gateway | No fix is possible: a stopped process sends nothing. Its [false refusals](bugs/resumed-gateway-refuses-statements.md) are fixed. |
| `muro check` passes | [Its runs](bugs/check-misses-time-limits.md) |
| A reader blocks nobody and never gets 40001 | [Fixed](bugs/predicted-locks-fail-readers.md), except [for a cut-off reader](bugs/cut-off-reader-loses-snapshot.md) and [after 1,024 fences](bugs/merged-fences-fail-readers.md) |
| The same after its node returns | [Fixed](bugs/returned-node-collects-pinned-versions.md) |
| Row counts are exact | [Fixed](bugs/deltas-contradict-reads.md) |
| P6 assumes nothing of former replicas | [Fixed](bugs/moved-group-revived.md), at a cost in availability |
| Whatever the wall clocks say | Open for [a notice's time](bugs/stale-read-time-with-wrong-clocks.md) and for [a suspension that both clocks miss](bugs/suspension-missed-by-both-clocks.md) |
| A running majority serves | One of [two waits](bugs/restart-soon-after-outage.md) is necessary for P6. |
| Stale reads after a restart | [Open after a reboot](bugs/rebooted-site-refuses-stale-reads.md) of the whole site |
| Planning needs no other site | Holds for cached names and [drivers' lookups](bugs/type-lookup-at-cut-off-site.md). An unknown name or a view without tables may have changed beyond the cut, so answering [would break P2](bugs/keyless-query-uses-old-catalog.md). |
| Agreement with PostgreSQL | [NULL constants](bugs/null-constant-evaluation.md) are fixed. [Subqueries' errors](bugs/failure-for-discarded-rows.md) are open, and [key checks stay](bugs/documented-statement-differences.md). |
| No false 23505, misplaced errors or old routines | The first is fixed while the rows fit into memory, and [the last](bugs/outdated-catalog-answers.md) wholly. [Misplaced errors](bugs/commit-error-at-earlier-write.md) are open. |
| Freed within 1 s | [Fixed for computations](bugs/computations-ignore-cancellation.md); open for [a vanished host](bugs/vanished-client-keeps-locks.md) |
| Idle clients and moves hold up nobody | [Moves](bugs/move-delays-large-commit.md) and [idle clients](bugs/idle-sessions-keep-memory.md) are fixed. |
| No missed operations after a power loss, the hot site's loss or during an interest run | The first was [not reproduced](bugs/slow-service-after-power-loss.md). The others need speed work: spare capacity, and a faster update of all rows, whose locks P2 needs. |
| No placement hints, and no oscillation | Local indexes for a second reference are a missing feature. [One needless move](bugs/restart-merges-two-regions.md) is fixed. So are [one spike pattern](bugs/spike-between-two-sites.md) and [rotating spikes](bugs/rotating-spikes-add-copies.md), but the latter at the price of [a missed score](bugs/three-copies-miss-large-spikes.md). |
| A join restarts only for a slow node | Not tried again. A [false restart](audit-speed.md#a-slow-node) repeats the query at the same timestamp, so it costs only time; a better detector is speed work. |

The contradictions were tried once each on three sites at b45aa382, unless a test is named.

| Question | Result, which the manual now gives |
|---|---|
| Can one `LIKE` be cancelled? | Yes: 57014 after 508 ms, with a timeout of 500 ms. |
| Does an open reader delay an index build, or fail? | Neither: the build took 2.8 s beside a reader of 40 s, which committed. |
| What is ignored? | Storage hints, `CACHE` and a routine's planner hints; see [the differences](bugs/documented-statement-differences.md). |
| How many HTTP pages? | Four. |
| Is 3 an exit code? | Yes, of `muro check` on a stopped cluster. |
| When are unique keys checked? | At the statement's end: `SET id = id + 1` succeeded on 6 MB. |
| Is adding a `serial` column online? | No: an update waited 2.5 s for it. |
| Do transactions wait for moves? | Large commits do (`LoadPauseTest`). |
| Does a restart during an outage block? | Only in the listed cases (`RestartDuringOutageTest`, `BlockedMajorityTest`). |
| Who sends a copy? | The nearest voter (`nearestFollowerSendsAndTheLeaderCountsTheBytes`). |
| What does a stale read do without a young copy? | It reads fresh rows, and gets 57P03 at a cut-off site. |
| Is the row cache resident at the start? | Only with ZGC, by reading; it was not measured. |
