# Two forced recoveries can choose the same term

- **Found by:** the tester of the recovery fixes.
- **Symptom:** hq and a wiped r01 were forced with `--accept-data-loss` while r02 was down. Then r02 and r01, wiped again, were
  forced while hq was down. After hq's return, default reads counted 215 rows there and 120 elsewhere, and nothing was
  quarantined.
- **Cause:** By reading: `Fork.raiseTerm` is deterministic, so both leaders get the same term. `RaftReplica.checkFork` ignores a
  fork whose term it has reached, and log matching accepts equal terms and indexes.
- **State:** Open; no fix attempted. The raised term must be unique, and a known fork that the leader's chain lacks must count as
  divergence.
- **Test:** `LostDiskTest.copyOfAnEarlierForcedRecoveryIsNeitherUsedNorDeleted`, an expected failure.
