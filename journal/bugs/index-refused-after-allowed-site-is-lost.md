# After a recovery, an index of a constrained table was refused without the cause

- **Found by:** the tester of the operator's tools, as a lead; confirmed with five sites.
- **Symptom:** `muro recover` removed one of a table's three allowed sites. `CREATE INDEX` then got 55006, "cannot move the new key spaces".
- **Cause:** no group may move to two voters, and the constraint allows no third. The refusal is right, since the constraint cannot be met, but it looked transient.
- **Fix:** the error is 55000, and names the missing sites' count and `muro.set_constraint`. The statement succeeds once the table has three allowed sites again.
- **Test:** `LossWindowTest.indexNeedsReplacementOfARemovedAllowedSite`.
