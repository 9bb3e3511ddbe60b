# The checksums of a slice change differed between releases (fixed)

- **Found by:** reading. It was not reproduced on two builds.
- **Symptom:** during a rolling upgrade, a change of the slices of a table with column groups would be undone with a false XX001, if nodes of both releases ran its two checksum passes.
- **Cause:** the new release sums only column group 0 of the rows that stay in their slice. Protocol version 8 sums whole rows.
- **Fix:** workers sum whole rows until version 9 is active. A mismatch across the finalization repeats both passes; no test covers that.
- **Cost:** until `--finalize`, the verification reads all columns, as it did before.
- **Test:** `TableBackfillTest.slicingReadsOnlyTheDocumentsOfTheRowsThatItMoves`.
