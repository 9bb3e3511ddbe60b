# A dropped column's values stay stored (partly open)

**Found** by reading. No statement can read them. The documents said that the next write erased them, but every update kept
them, and they counted towards the size limit of the row (54000).

**Cause.** `DROP COLUMN` only hides the column, and an update copied all columns that it did not assign.

**Fix.** An update that reads its row sets them to NULL.

**Open.** `DROP COLUMN` itself erases nothing, as in PostgreSQL, and neither do deferred updates and deltas. A pass over all rows was not
attempted: it would make each `DROP COLUMN` as slow as a backfill, and fail in a transaction on a large table. Old versions,
logs and quarantined directories would still hold the values.

**Test.** `DroppedColumnTest`. `TableBackfillTest.droppedColumnIsErased` is expected to fail.
