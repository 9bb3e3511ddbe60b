# The allocator's sample of wide rows exhausts the heap (open)

- **Found by:** the tester of resource limits.
- **Symptom:** Index lookups in a table of 450 rows of 1.28 MB end the node that runs the allocator, if its heap is small.
  It keeps running with a large heap, or while the allocator is paused.
- **Cause:** `ClusteringSearch` requests up to 400 rows, and `SampledRowReader` keeps each one whole, outside the ledger.
- **Fix:** None was attempted.
- **Test:** `WideRowSampleTest`, an expected failure with eight rows.
