# Two stale reads' timestamps disagreed about an unacknowledged commit

- **Found by:** one run of `FaultRoundTest`'s full round.
- **Symptom:** `hq` was cut off at 5.3 s. A commit that it had begun at 4.8 s got 40003 and was applied. One stale read as of 5.336 s
  contained it, and another as of 5.401 s did not.
- **Cause:** until its lease ends, a cut-off leader's polls prove that its copy has every acknowledged commit. The entry without a known outcome
  holds back its closed timestamp meanwhile. A read with a bound of 4 s at 9.401 s thus had a young copy and an old timestamp, and
  `SnapshotOpener.openStale` reported the bound's start instead of the timestamp. The history of that run was not kept; the test reproduces this sequence.
- **Fix:** the reported time is never later than the timestamp. A copy whose closed timestamp is older than the bound is left out, and without
  any other the snapshot is a fresh one. Reporting the old timestamp would have exceeded `muro.max_staleness`.
- **Test:** `StaleReadTimeTest.resultHasAnUnacknowledgedCommitBeforeItsTime`.
