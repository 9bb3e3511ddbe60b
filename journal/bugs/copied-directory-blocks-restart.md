# A copied directory and a lagging voter waited for each other

- **Found by:** the tester of faults.
- **Symptom:** a voter was down during a split. All three nodes then restarted, another one from a file copy of its directory, and the groups gave 57P03 for good.
- **Cause:** the copied node keeps its data until most voters have a replica of each group. The lagging voter gets the new group only after a recovery that waits for the copied node.
- **Fix:** a voter with an earlier group over the same keys counts like one with an empty log, and a group that a copy lists as merged needs no majority. Some real log must still reach the
  copied node's commit index, which is what excludes a rolled-back pair.
- **Test:** `RedundancyRuleTest`, `OnlyCopyTest`.
