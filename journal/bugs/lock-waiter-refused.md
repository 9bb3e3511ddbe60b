# Lock waiters got 57P03 with a reachable majority

- **Found by:** the tester who checked recorded histories.
- **Symptom:** After 6 s in a lock queue, half of the waiters were refused at a failover. Others were refused without any fault,
  at the second of two planned leader changes. `muro check` seed 811 had the same pattern: a recovery, and then a merge.
- **Cause:** After an ordinary wait a call had 1.2 s left, less than a failover can take. And once a statement had stalled, any
  150 ms of failure near its deadline refused it, although that stall had ended.
- **Fix:** The first failure after an ordinary wait restores the call's timeout. While no group is known to lack a leader, an
  overdue statement outlasts 0.6 s of failures, which covers a planned change. Asking for a whole failover there was rejected,
  since two outages in turn would then exceed 5 s.
  The real cluster still refused waiters after that, because the 400 ms for which the old leader had held a request counted as
  failure. They now count as waiting.
- **Cost:** If a second outage begins between 4.4 and 5 s into a statement, its 57P03 is up to 0.6 s late. A lock waiter whose
  leader is lost for good can wait 3.4 s for its refusal instead of 1.2 s.
- **Test:** `RefusalCauseTest.lockWaiterOutlastsAFailover`, `lockWaitersOutlastTwoPlannedLeaderChanges` and
  `statementThatOutlastedAFailoverOutlastsAPlannedLeaderChange`.
