# After a failed commit of a migration, the next one blocked plain queries (partly fixed)

- **Found by:** the tester of clients.
- **Symptom:** A migration's commit got 40001, and its retry stayed open. Queries of the changed table, or of all after a replaced routine, waited until it ended.
- **Cause:** A commit fences first. A rejected request commits the fenced version itself, under the catalog's lock, which the retry had.
  Even after a successful commit, such a request could be queued behind the next migration, and did not notice that its version had arrived.
- **Fix:** Every node records the version that a change announces before its fences. A transaction that gets the lock on the version before that releases it, commits that version, and locks again.
  A request leaves the lock's queue once its node has the version.
- **Still open:** A reviewer found that a migration which arrives with its commit can lose the lock to an older one, and still fence afterwards. The new holder has made its check by then.
  No fix was attempted, for lack of time. Confirming the lock before the fence only narrows that window; the holder would have to yield to the rejected requests. `lateFenceKeepsNoReaderBehindAnOpenMigration` is the expected failure.
- **Limit:** A node that has missed the announcement, as in a restart, knows the version only once a fence has rejected one of its requests.
- **Test:** `BlockedWorkTest.nextMigrationKeepsNoReaderAtTheFenceOfTheLastOne`.
