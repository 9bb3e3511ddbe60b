# A large query before the first write conflicted with its whole table

- **Found by:** the tester of the validation in steps.
- **Symptom:** a sum over 50,000 keys, an insert outside that range by another session, and a write got 40001 in 10 of 10
  attempts. In 0.3.0, [predicted locks](predicted-locks-fail-readers.md) rescued the retry.
- **Cause:** an analytic query recorded its plan's whole key spaces as read. A distributed plan does scan them.
- **Fix:** `AnalyticReads` records the actual reads of a plan that runs at the gateway. For a distributed one, the first write
  replays the seeks of the gateway's plan on the snapshot, without their filters, or that whole plan if it has a lookup join and
  repeatable rows. Everything else counts as whole key spaces: scans, routines' reads, open cursors and failed replays.
- **Rejected:** running the gateway's plan in the first place, which would slow down transactions that never write.
- **Cost:** the first write reads those ranges again, for at most 10 s by the planner's estimate. A tester showed that this
  could exceed `statement_timeout`, so the replays also end after a quarter of that.
- **Scans** are now [validated by their filters](../filtered-validation.md).
- **Tests:** `AnalyticReadSetTest`, which also checks phantoms and changed rows for each query.
  `PlainBeginTest.distributedQueryConflictsOnlyWithItsRange`.
