# A cached sequence repeated values after an undone `ALTER SEQUENCE` (fixed)

- **Found by:** the tester of the core.
- **Symptom:** A transaction altered a cached sequence, took a value and rolled back. Another node issued 2 to 11. After the next `ALTER SEQUENCE`, it issued 3 to 12.
- **Cause:** The undo moved the counter back, but the transaction's node kept its block. The other node reserved the same block. At the next alteration both returned their rests, and the outdated one won.
- **Fix:** An undo that moves the counter starts a new epoch, which voids that block.
- **Test:** `SequenceDifferenceTest.undoneAlterationsRepeatNoCommittedValue`.
