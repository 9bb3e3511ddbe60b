# A role without grants disturbs others through temporary objects

- **Found by** a review of the code, and the testers of privileges and of triggers.

| Symptom | Cause | Fix |
|---|---|---|
| Temporary views filled the catalog, and a superuser's `CREATE TABLE` got 54000. | One stored value, without a limit per role | 8 MiB for a role, and 16 MiB for all |
| Dropping a temporary function or type gave other transactions 40001. | It fenced all tables. | No fence unless a permanent definition names that schema |
| After a permanent table had used a temporary enum, the node dropped no more temporary tables. | The cleanup ended at its first failure. | It goes on. Such a type stays, without its schema's tables; PostgreSQL would drop the column. |
| A copy into a temporary table blocked the writers of its source. | It share-locked what it read. | Such a transaction reads a snapshot, and is ordered there (`PrivateScope`). |
| An open transaction with `CREATE TEMP TABLE`, or `DROP TABLE IF EXISTS` of nothing, blocked all schema changes and revocations. | Every change locked the catalog until the end of its transaction. | It locks only for the commit, as below. |

## Copies without locks

No other session reads a temporary table, so for all others such a transaction is a reader, and its commit need not validate the permanent rows. A later permanent write makes it validate them, which steady
updates would fail at every retry. After one such 40001, the node therefore locks for that statement's text again (`SnapshotConflicts`).

- **Cost:** That one 40001, and the round that opens the snapshot. A routine that creates the temporary table itself still locks what it reads.

## Temporary changes without the lock

A dry run of each change tells whether it stays within temporary schemas (`SchemaChangeLocker`). If so, the transaction edits a private copy without the lock. The commit, or a later permanent change, locks the
catalog and moves the changes to it (`TemporaryChanges`).

| Hazard | Answer |
|---|---|
| Two transactions allocate the same key space. | They reserve from the counter of bulk loads, in a commit of its own. |
| The commit carries a newer version, and so passes the fences in between. | It compares its names in both catalogs. If routines make those incomplete, it compares its keys with the fenced ones. |
| A temporary view or default uses an object that was dropped meanwhile. | The commit gets 40001. PostgreSQL would block the drop. |
| A revocation must hold for the open transaction. | Privileges come from the newest catalog, with the temporary objects added. |
| A newer catalog beside the old snapshot shows half of a migration, as a reviewer found. | A transaction that may read a snapshot stays with its catalog. If it must move, that snapshot is validated. |
| Migrations rely on the lock even for a statement that fails or does nothing. | A role that can create permanent objects still takes it then. |

- **Rejected:** Committing each temporary change at once would need a second commit for every rollback, and would show the tables to others early.
- **Cost:** One more commit of the system group for each such statement that allocates key spaces. A `COPY` into a table that is new in such a transaction is no bulk load, so the limit of 4 GiB applies.
  The commit waits for an open migration, where the first change used to.
- **Other forms:** Any role may also change its own password and default privileges. For a role that cannot create permanent objects, those move to the newest catalog in the same way (`SelfServiceChanges`).
- **Test:** `TemporaryObjectTest` and `UnlockedChangeTest`.
