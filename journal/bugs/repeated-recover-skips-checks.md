# A repeated `recover` skipped the first one's checks (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** A recovery was interrupted before its checks, and repeated with one more lost node. It printed "no commit is lost" and exited with 0, while rows violated `NOT NULL` and a foreign key.
- **Cause:** Only the last plan had the pending checks, and the new plan replaced it.
- **Fix:** A plan inherits the affected names and removals of its predecessor. Nothing records that checks have run, so every later recovery repeats them. The last release cannot decode such a plan, so it needs protocol version 9.
- **Test:** `LossWindowTest.laterRecoveryKeepsTheChecksOfAnEarlierOne`.
