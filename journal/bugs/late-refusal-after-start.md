# A node that had just started refused and cancelled late

- **Found by:** `muro check`, after `kill-all` on saturated cores, with logged retry decisions and sampled stacks.
- **Symptom:** 57P03 after 5.0 to 5.6 s, and 57014 over 1 s after its timeout.

| Cause | Fix | Test in `RefusalCauseTest` |
|---|---|---|
| A last attempt ended at 4.75 to 5.0 s, and the node took up to 0.4 s more to read the statement and answer. | It ends at 4.3 s, or when the stall has lasted for a failover. | `readThatStallsWithinThreeSeconds...` |
| That shortened attempt timed out at a leader that had recovered and was only slow. | From 4.5 s on, only a group with a known outage is refused early. | `...OutlastsASlowLeaderAtItsDeadline` |
| A snapshot kept one group's timely refusal, waited for another group, and reported the refusal afterwards. | It asks that group again if it has recovered. Asking during a known outage delayed refusals to 5.0 s. | `snapshotIncludesAGroupThatRecovered...` |
| A stale audit waited again for the refused group, passed 5 s, and got a new timeout (8.5 s; inferred from the times). | After a refusal, a group with a known outage gets one attempt. | `RefusalDeadlineTest.statementDoesNotWaitAgain...` |
| The first statements spent up to 4 s before their first request, much of it in class loading, which nothing interrupts. | A node binds and plans one query before it opens its SQL port. | None: it would be a test of speed. |

- **Cost:** A statement that has outlasted one outage, and meets an unknown second one after 3.9 s instead of 4.4 s, waits 3.4 s for that.
  The SQL port opens later by the time of that query.
