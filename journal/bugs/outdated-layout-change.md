# A waiting rewrite is applied to another definition

- **Found by** the tester of the allocator, by reading.
- **Symptom:** a layout change that waited for a migration sliced the table by a dropped column, by bounds of the column's old type, or sliced another table of that name.
- **Cause:** it names its table, and its columns by index, and was applied to whichever catalog it locked.
- **Fix:** the search drops its result, and the rewrite refuses to start, if one of those tables has changed meanwhile. No layout accepts a dropped slice column.
- **Test:** `OutdatedLayoutChangeTest`.
