# A type change can make an index expression `json` (open)

- **Found by:** the tester of recent fixes to types.
- **Symptom:** `ALTER COLUMN a TYPE json` is accepted under an index on `coalesce(a, a)`. PostgreSQL gives 42704.
- **Cause:** `TypeChangeBinder` checks only plain key columns.
- **Fix:** Not attempted, for lack of time.
- **Test:** `OpenDifferenceTest.indexExpressionCannotBecomeJson`.
