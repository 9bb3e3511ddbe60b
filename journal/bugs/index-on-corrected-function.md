# An index from 0.3.0 kept the old results of corrected functions

- **Found by:** a review of the fixes to functions, and the tester of those fixes.
- **Symptom:** For the inputs whose result changed, a lookup missed a row and a unique index admitted a duplicate.
  `ON CONFLICT` did not find an index on `char(n)::bytea`.
- **Cause:** An index stores results, and an upgrade rewrote no data.
- **Fix:** Such an index decodes as invalid, so no statement reads it, even before the first commit. `IndexRebuilder` replaces
  it online. A list of the corrected functions would be easy to get wrong, so only `lower` and `upper` are exempt. Stored rows can
  make the rebuild impossible. Dropping the constraint or refusing all inserts would break applications, so
  `InvalidIndexScanner` then enforces it by a scan.
- **Cost:** One rebuild after the upgrade. Meanwhile lookups scan, and writes of new unique keys wait.
- **Test:** `OutdatedIndexTest`, on a data directory from 0.3.0.
