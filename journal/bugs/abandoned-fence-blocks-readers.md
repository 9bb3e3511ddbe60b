# After a failed commit of a migration, the next one blocked plain queries (partly open)

- **Found by:** the tester of clients.
- **Symptom:** A migration's commit got 40001, and its retry stayed open. Queries of the changed table, or of all after a replaced routine, waited until it ended.
- **Cause:** A commit fences first. A rejected request commits the fenced version itself, under the catalog's lock, which the retry had.
  Even after a successful commit, such a request could be queued behind the next migration, and did not notice that its version had arrived.
- **Fix:** Every node records the version that a change announces before its fences. A transaction that gets the lock on the version before that releases it, commits that version, and locks again.
  A request leaves the lock's queue once its node has the version.
- **Second form:** A reviewer found that a migration which arrives with its commit could lose the lock to an older one, and still fence afterwards. The new holder had made its check by then.
  Confirming the lock alone only narrows that window. The commit now first makes all nodes record its version, with an announcement that has no spans and so holds up no snapshot, and then reads the catalog with the lock again.
  If it has lost the lock, it fails or waits there, before any fence. Whoever gets the lock after that read knows the version.
- **Cost:** A commit that fences takes one more round to all nodes, up to 1 s beside a paused one, and one to the system group. If it then fails before its fences, the next migration commits an empty version.
- **Regression, fixed:** The first fix waited for the version's commit without a bound. If the fencing change still ran, and waited for a row of the waiter, both hung, and no detector saw the cycle.
  The wait now lasts 2 s, and the lock is released at most three times (`migrationThatLocksARowDoesNotDeadlockWithAFencedOne`).
- **Open,** both shown by testers on real processes, with no time for a fix: A node that has missed the announcement, as in a restart, knows the version only once a fence has rejected one of its requests. The second fix needs protocol version 9, since an older node would take the empty announcement for a real one.
- **Also open,** from the tester of the bounded wait: if the fencing change waits for a row of the next one, its replay fences again after each release, and the last lock is kept. 0c2ac4b6 blocks there too. No test has this trigger.
- **Test:** `BlockedWorkTest.nextMigrationKeepsNoReaderAtTheFenceOfTheLastOne` and `lateFenceKeepsNoReaderBehindAnOpenMigration`. `unannouncedFenceKeepsNoReaderBehindAnOpenMigration` is the expected failure.
