# A dropped column's values stayed stored

**Found** by reading. No statement can read them. The documents said that the next write erased them, but every update kept
them, and they counted towards the size limit of the row (54000).

**Cause.** `DROP COLUMN` only hides the column, and an update copied all columns that it did not assign.

**Fix.** An update that reads its row sets them to NULL, and `DroppedColumnEraser` does so for all other rows in the background.
A pass within `DROP COLUMN` would make it as slow as a backfill. A rewrite job afterwards would fail the next migration's transaction with 40001.

**Cost.** Each row of such a table is written once, also for columns that were dropped before an upgrade. As after a `DELETE`, old
versions and files hold the values until they are collected.

**Test.** `DroppedColumnTest`, `DroppedColumnErasureTest`.
