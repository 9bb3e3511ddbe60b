# The commit of a temporary table deadlocks with a migration that waits for its row (open)

- **Found by:** the reviewer of [temporary changes without the lock](temporary-objects-disturb-others.md), which caused it.
- **Symptom:** One transaction creates a temporary table and locks a row. A migration changes the schema and waits for that row. When the first commits, the younger gets 40001. PostgreSQL commits both.
- **Cause:** The commit takes the catalog's lock after its row locks, in the opposite order of a migration.
- **Reverted attempt (46ffed98):** The migration yielded the catalog's lock alone, took it again before it showed a result, and merged the temporary changes at its commit.
  Beside three clients with temporary tables, all 74 migrations of a run then committed. But another migration could get the yielded lock, and allocate the same key spaces. A reviewer showed two consequences:
  the running statement of the first read the other's table without the privilege, and passed a value out through `pg_advisory_lock`; and the other moved those key spaces to its own allowed sites, where the first then committed rows.
- **What it would need:** A second lock that every allocator of key spaces takes first, and that never yields, at one more round trip for every schema change. Yielding only to temporary commits is not enough, since the oldest waiter gets the lock.
- **Rejected:** Committing the rows first and the definitions later is not atomic. Letting every temporary commit pass an open migration would let any role fail it with a temporary view.
  Locking at the first temporary change lets any role block migrations.
- **Not attempted:** A commit that leaves no temporary definition, as with `ON COMMIT DROP`, could skip the lock and only record its key spaces for clearing.
- **Test:** `UnlockedChangeTest.commitOfATemporaryTableAbortsNoMigrationThatWaitsForItsRow` is an expected failure. `deadlockedMigrationReadsNoRowOfTheOther` guards against the attempt's leak.
