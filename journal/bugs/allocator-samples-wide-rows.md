# The allocator's sample of wide rows exhausted the heap

- **Found by:** the tester of resource limits.
- **Symptom:** Index lookups in a table of 450 rows of 1.28 MB ended the allocator's node, whose heap had 400 MiB.
- **Cause:** `SampledRowReader` read 100 rows at once, and kept up to 400 whole, outside the ledger.
- **Fix:** A sampled row of over 4 KiB loses its long values, and `SampleReadWindow` limits the reads in flight by the size of their rows.
- **Cost:** One more round trip for each batch of a sample. The search sees those long values as NULL.
- **Test:** `WideRowSampleTest`.
