# ANALYZE of a table with many columns ended the node

- **Found by:** the tester of the core.
- **Symptom:** With 1,600 `int` columns, 4,000 rows and a heap of 400 MB, one `ANALYZE` ended the node with `OutOfMemoryError`. The background collection alone held 95 MB.
- **Cause:** Each column's sketches took up to 130 kB, mostly for 4,096 centroids. Any number of collections ran at once, and the coordinator kept the responses of all leaders until the last had arrived.
- **Fix:** Above 100 columns, each doubling halves the sketches. `CollectionGate` admits collections by their number of columns, and a waiting request is served by a collection that started after it.
  The coordinator has at most eight wide responses outstanding. The messages are unchanged, and sketches of different sizes merge.
- **Rejected:** Reserving the sketches in the memory ledger. Coordinators could fill it while their own node's sketches wait, which would give 53200.
- **Cost:** At 1,600 columns, a histogram has 8 buckets instead of 64, and a distinct count a standard error of 6.5% instead of 1.6%. An `ANALYZE` can wait for others, within its timeout of two minutes.
- **Result:** 60 concurrent `ANALYZE` of six such tables succeeded in 76 s, on a heap of 400 MB and busy cores.
- **Test:** `TableSketchTest.sketchGrowsFarMoreSlowlyThanTheColumnCount`, `CollectionGateTest`.
