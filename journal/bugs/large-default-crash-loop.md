# `ADD COLUMN` with a large default ended nodes after every restart

**Found** by the tester of limits. A default of 500 KB for 5,000 narrow rows exhausted the heap of each leader that resumed
the job.

**Cause.** A batch was bounded by the bytes of the rows that it read, not of those that it wrote.

**Fix.** A batch also counts the filled values and the keys of new indexes, row by row. A stored job continues with these
batches.

**Test.** `TableBackfillTest.batchCountsTheBytesOfAddedDefaults`.
