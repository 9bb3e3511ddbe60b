# An undone schema change kept the catalog's lock

- **Found by:** reading, during the fix of [a failed commit that kept it](failed-commit-keeps-catalog-lock.md).
- **Symptom:** After `ROLLBACK TO` or a handler had undone a `CREATE TABLE`, other sessions' schema changes waited until the transaction ended.
- **Cause:** Only the end of the transaction released the catalog's lock.
- **First fix:** `ROLLBACK TO` released it if nothing else was read since the savepoint. Other reads can be of the undone table's key spaces, which the next schema change reused.
  It also [forgot what the lock had protected](undo-forgets-catalog-reads.md).
- **Fix:** A lock that is taken under a savepoint has a savepoint number of its own, so that the undo releases it and its read alone, and keeps all row locks. While it can be released,
  new key spaces are reserved outside the catalog, and are never reused. The transaction continues [as one with temporary changes](temporary-objects-disturb-others.md#temporary-changes-without-the-lock).
- **Found under load:** A transaction that asked for the lock again was aborted for a deadlock with the waiter to which it had just passed the lock. A release now clears the reported waits.
- **Cost:** One more commit for each such statement that allocates key spaces.
- **Tables with allowed sites:** They take ordinary key spaces. With reserved ones, the allocator could merge their uncommitted group into one at a forbidden site, as a reviewer found.
  Their undo gives those key spaces back, and exempts its reads in them from validation. If there are such reads, it releases all locks since the catalog's, which the next table would meet. Other reads are still validated.
- **Test:** `UnlockedChangeTest.undoneChangeBlocksNoOther`, `undoneConstrainedTableBlocksNoOther` and `ExplicitLockTest.undoneSchemaChangeBlocksNoOther`.
