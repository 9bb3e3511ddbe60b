# A role without grants disturbs others through temporary objects (partly fixed)

- **Found by** a review of the code, and the testers of privileges and of triggers.

| Symptom | Cause | Fix |
|---|---|---|
| Temporary views filled the catalog, and a superuser's `CREATE TABLE` got 54000. | One stored value, without a limit per role | 8 MiB for a role, and 16 MiB for all |
| Dropping a temporary function or type gave other transactions 40001. | It fenced all tables. | No fence unless a permanent definition names that schema |
| After a permanent table had used a temporary enum, the node dropped no more temporary tables. | The cleanup ended at its first failure. | It goes on. Such a type stays, without its schema's tables; PostgreSQL would drop the column. |

- **Still open:** `INSERT INTO temporary_table SELECT` share-locks the rows that it reads, and an open transaction that has created a temporary table holds the catalog's lock.
  A temporary table is replicated and in the catalog, so these are ordinary writes. Validating instead of locking would give 40001 to reports that succeed today. `REVOKE TEMPORARY` prevents both.
- **Test:** `TemporaryObjectTest`, whose `copyIntoATemporaryTableBlocksNoWriter` is an expected failure.
