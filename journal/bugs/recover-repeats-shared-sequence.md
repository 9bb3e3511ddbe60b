# After `recover`, a shared sequence repeated values (fixed)

- **Found by:** the tester of the operator's tools.
- **Symptom:** A `serial` column's sequence was also a second table's default. After a loss of its counter, it repeated that table's values, without a finding.
- **Cause:** The command read only the owner's column.
- **Fix:** It reads every column whose default is the sequence. If a default computes something else from it, the sequence stays suspended, with a finding. Values that clients or routines have stored elsewhere cannot be found.
- **Test:** `RecoverCommandTest.recoversFromCopiedDirectoriesAndThenFromLostSites`.
