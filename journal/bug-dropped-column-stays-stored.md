# A dropped column's values stay stored (open)

**Found** by reading, and documented. They stay until the row is next written, as in PostgreSQL. No statement can read them.

**Cause.** `DROP COLUMN` only hides the column.

**Not attempted.** A pass in `retired` could write every row again, which makes each `DROP COLUMN` as slow as a backfill.
Old versions, logs and quarantined directories would still hold the values, so erasure needs a purge of those too.

**Test.** `TableBackfillTest.droppedColumnIsErased` is expected to fail.
