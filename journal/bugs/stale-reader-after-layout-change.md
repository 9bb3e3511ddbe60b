# An open stale reader failed after a split, merge or move

- **Found by:** the tester who checked recorded histories, and the tester of the operator's tools.
- **Symptom:** Its next query got 57P03 for an updated row, or 40001 after an `ALTER TABLE`.
- **Cause:** Each read proved the snapshot's age anew, from its copy's polls. A new or merged copy has none that old.
- **Fix:** The gateway keeps each proof, which holds for the keys. It gets its site's at the start, and the others within 0.5 s. A
  group that is split off inherits its parent's polls.
- **Cost:** One probe of each remote group for a stale snapshot that stays open. A merge or a move
  around its start needed [another fix](stale-snapshot-without-proof.md).
- **Test:** `OpenSnapshotTest.staleSnapshotOutlastsALayoutChangeAndAFence` and `staleSnapshotThatBeginsDuringASplitIsReadable`.
