# Reads after an advisory lock missed the previous holder's commit (fixed)

- **Found by** the tester of faults, in three forms.

| Form | Cause | Fix |
|---|---|---|
| A function takes the lock and then queries | Only the next top-level statement left the snapshot. | A statement that can take an advisory lock and has a volatile routine that reads counts as locking from its start. |
| A block of queries arrives with its `COMMIT` | The lookahead made it a read-only transaction, which has one snapshot. | It stays read-write if a statement follows one that can take a lock. |
| The holder changed the schema | The block kept its pinned catalog: `information_schema` lacked a new table, and a query of it got 42P01. | The grant records the newest catalog. A statement whose dependencies differ in it is replayed, or gets 40001. |

- **Rejected:** 40001 after any schema change, which another client's temporary table would cause. Adopting the newer catalog would skip the fences that earlier reads rely on.
- **Its tester** found that a lock in a view was missed, and that counting such a statement as a write gave `UPDATE ... WHERE try_claim(id)` 0A000. It now has an effect of its own.
- **Cost:** such a function takes shared locks and reads at the leaders, and such a batch no longer reads stale data.
- **Test:** `ReadAfterLockTest`.
