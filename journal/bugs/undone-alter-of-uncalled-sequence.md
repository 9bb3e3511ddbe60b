# An undone `ALTER SEQUENCE` moves an uncalled sequence back

- **Found by:** the tester of the fixes to statements. 0.3.0 has it too.
- **Symptom:** After `setval('s', 31, false)`, a transaction sets `INCREMENT -1`, calls `nextval` and rolls back. The next
  value is 2 instead of 31, so values can repeat.
- **Cause:** The counter keeps the [last value of each definition](sequence-bounds-ignore-blocks.md) that a rollback can
  restore, but none while `is_called` is false.
- **Fix:** It also keeps an unused value, with a flag. If another definition has issued exactly that value, it counts as used.
- **Test:** `OpenSchemaBugsTest.undoneAlterKeepsThePositionOfAnUncalledSequence`.
