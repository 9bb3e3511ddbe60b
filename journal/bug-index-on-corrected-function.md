# An index from 0.3.0 keeps the old results of corrected functions (open)

- **Found by:** a review of the fixes to functions. The tester of those fixes showed the effect with a cast, which is
  repaired.
- **Symptom:** For the inputs whose result changed, a lookup can miss a row and a unique index can admit a duplicate.
- **Cause:** An index stores results, and an upgrade rewrites no data.
- **Fix:** None in the code, and none was tried: docs/upgrades.md lists the functions, and the indexes must be created
  again. A fix would rebuild them at the first start.
- **Test:** `OutdatedIndexTest`, an expected failure on a data directory from 0.3.0.
