# A merge made a large commit fail with 57P03

- **Found by:** the tester of analytic work.
- **Symptom:** A group that a staged commit wrote but had not read was merged. The commit was refused for "copies on unknown
  nodes".
- **Cause:** Its request has no keys, so it was sent to the group's successor like a question about an outcome, until it timed
  out.
- **Fix:** A commit to a merged group ends as `WrongGroup`, and is staged again. Any 57P03 for a merged group names its successor.
- **Test:** `RefusalCauseTest.stagedCommitOutlastsAMergeOfAGroupThatItOnlyWrites`.
