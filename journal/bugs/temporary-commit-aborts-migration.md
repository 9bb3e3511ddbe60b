# The commit of a temporary table deadlocked with a migration that waited for its row (partly fixed)

- **Found by:** the reviewer of [temporary changes without the lock](temporary-objects-disturb-others.md), which caused it.
- **Symptom:** One transaction creates a temporary table and locks a row. A migration changes the schema and waits for that row. When the first commits, the younger gets 40001. PostgreSQL commits both.
- **Cause:** The commit takes the catalog's lock after its row locks, in the opposite order of a migration.
- **Fix:** The migration yields the catalog's lock alone where it would have been aborted. If the committer is the younger one, it asks for that with the new message `YieldLocks` of protocol 9.
  The migration locks again before it shows a result, since another could have taken its key spaces. It continues if the catalog differs only in temporary changes that agree with its own, and merges them at its commit.
- **Rejected:** Committing the rows first and the definitions later is not atomic. Letting every temporary commit pass an open migration would let any role fail it with a temporary view.
  Locking at the first temporary change lets any role block migrations.
- **Still open:** One of the two still gets 40001 if the migration has begun a bulk load, whose reservation names the next version, or its commit, whose fences do. So can a third transaction in the cycle.
  An older migration in the lock's queue gets the yielded lock first, and its commit fails the one that has yielded. A second lock among migrations would prevent that, at one more round trip for every schema change; it was not attempted.
  `secondMigrationDoesNotPassOneThatHasYielded` is the expected failure.
- **Under load:** Three clients with temporary tables and one with migrations updated three rows for 50 s on three nodes. All 74 migrations committed, and 2 of 194 other transactions got 40001.
  With two clients with migrations and three killed nodes, 4 of 118 migrations got 40001. No row or table was wrong.
- **Cost:** Of two migrations in a deadlock, the one that yields gets its 40001 only once its own wait ends, and none if the other rolls back. After a yield, a `COPY` is no bulk load.
- **Test:** `UnlockedChangeTest.commitOfATemporaryTableAbortsNoMigrationThatWaitsForItsRow` and `migrationThatHasYieldedDropsNothingThatATemporaryViewUses`.
