# A block combined its snapshot with a newer catalog

- **Found by:** the reviewer of [temporary changes without the lock](temporary-objects-disturb-others.md).

| Symptom | Cause | Fix |
|---|---|---|
| A block read a table. A migration changed its rows and a function. `CREATE TEMP TABLE ... AS` applied the new function to the old rows, and committed. | The block moved past the function's fence, which relies on the validation of its snapshot. The temporary table then opened the `PrivateScope`, which skips that. | A move past a permanent change closes the scope, unless only the commit follows. |
| Under a savepoint, a write got 42P01 for a table that a migration had dropped. The block still read the rows from before that migration, and committed. | Only queries are bound to the snapshot's catalog, and a block without locks validates nothing. | After an error that shows a newer definition, the block locks its reads and validates its snapshot. |

- **Cost:** Such a block gets 40001 if the rows that it has read have changed.
- **Test:** `UnlockedChangeTest.lateTemporaryTableCombinesNoNewFunctionWithOldRows` and `errorOfANewerCatalogValidatesTheSnapshot`.
