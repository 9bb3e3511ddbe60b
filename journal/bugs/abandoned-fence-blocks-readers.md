# After a failed commit of a migration, the next one blocked plain queries (partly fixed)

- **Found by:** the tester of clients.
- **Symptom:** A migration's commit got 40001, and its retry stayed open. Queries of the changed table, or of all after a replaced routine, waited until it ended.
- **Cause:** A commit fences first. A rejected request commits the fenced version itself, under the catalog's lock, which the retry had.
  Even after a successful commit, such a request could be queued behind the next migration, and did not notice that its version had arrived.
- **Fix:** Every node records the version that a change announces before its fences. A transaction that gets the lock on the version before that releases it, commits that version, and locks again.
  A request leaves the lock's queue once its node has the version.
- **Still open:** A reviewer found that a migration which arrives with its commit can lose the lock to an older one, and still fence afterwards. The new holder has made its check by then.
  Confirming the lock before the fence only narrows that window. `lateFenceKeepsNoReaderBehindAnOpenMigration` is the expected failure.
- **Attempt:** Before `writeCatalog`, the commit sends all nodes an `AnnounceFence` without spans, which only records the version, and then reads the catalog with the lock again. Every later holder then knows the version.
  This passed the reviewer's script, a simulated race of two migrations that fails without it, and `SchemaSimulationTest`. It was left out because time ran out before the lint and the server's tests had run.
  It costs each fencing commit one more round to all nodes, and one to the system group.
- **Limit:** A node that has missed the announcement, as in a restart, knows the version only once a fence has rejected one of its requests.
- **Test:** `BlockedWorkTest.nextMigrationKeepsNoReaderAtTheFenceOfTheLastOne`.
