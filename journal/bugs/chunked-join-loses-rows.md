# A join in chunks lost rows

- **Found by:** the tester of limits, in the [unreleased fix](statements-cannot-spill.md) for large join keys.
- **Symptom:** A spilling join with one heavy key counted 3,471 of 10,000 rows.
- **Cause:** A later chunk that had several keys was partitioned, and nothing read those partitions. The random test had too few keys to mix them in one partition.
- **Fix:** A join that has begun with chunks stays with them.
- **Cost:** None.
- **Test:** `SkewedJoinSpillTest.otherKeysMayFollowTheFirstChunkOfOneKey`.
