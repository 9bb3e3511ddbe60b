# `recover --dir` left the lost nodes in cluster.json (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** `cluster upgrade` refused until `cluster remove` had named the lost nodes.
- **Cause:** only `remove` and `decommission` updated the directory. The upgrade asked its first listed node, and a `cluster start` would have run the lost nodes, which can form the previous cluster.
- **Fix:** `recover --dir` drops them from the file, and a rolling upgrade skips every listed node that is no longer a member.
- **Test:** `RecoverCommandTest.recoversFromCopiedDirectoriesAndThenFromLostSites`.
