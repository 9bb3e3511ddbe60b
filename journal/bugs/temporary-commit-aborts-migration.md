# The commit of a temporary table deadlocks with a migration that waits for its row (open)

- **Found by:** the reviewer of [temporary changes without the lock](temporary-objects-disturb-others.md), which caused it.
- **Symptom:** One transaction creates a temporary table and locks a row. A migration changes the schema and waits for that row. When the first commits, the younger gets 40001. PostgreSQL commits both.
- **Cause:** The commit takes the catalog's lock after its row locks, in the opposite order of a migration.
- **Not attempted:** Temporary definitions would have to be stored outside the catalog's one value. A commit that leaves none, as with `ON COMMIT DROP`, could skip the lock and only record its key spaces for clearing.
- **Test:** `UnlockedChangeTest.commitOfATemporaryTableAbortsNoMigrationThatWaitsForItsRow` is an expected failure.
