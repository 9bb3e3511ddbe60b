# Two forced recoveries chose the same term

- **Found by:** the tester of the recovery fixes.
- **Symptom:** hq and a wiped r01 were forced with `--accept-data-loss` while r02 was down. Then r02 and r01, wiped again, were
  forced while hq was down. After hq's return, default reads counted 215 rows there and 120 elsewhere, and nothing was
  quarantined.
- **Cause:** `Fork.raiseTerm` was deterministic, so both leaders got the same term. A replica ignored a fork whose term it had
  reached, and log matching accepts equal terms and indexes.
- **Fix:** The raised term has a random offset, and replicas compare their chains of forks. If each has one that the other lacks,
  they exchange no votes or entries. The replica that finds a leaseholder on the other side quarantines its data. A leaseholder
  also raises its term above an abandoned leader's, or the directories would go on naming that one.
- **Rejected:** Letting the higher term prevail, or any leader's message. The abandoned history has the higher term in half of the
  cases, and its leader may only have been paused, so the serving majority would quarantine its data.
- **Cost:** Two replicas of different forced recoveries form no majority.
- **Tests:** `DivergentForkTest`, `LostDiskTest.copyOfAnEarlierForcedRecoveryIsNeitherUsedNorDeleted`.

Forced recovery and this fix have since been deleted: [a recovery starts a new cluster](../recovery-as-a-new-cluster.md).
