# A routine's FOR SHARE ran in a read-only transaction

- **Found by:** the engineer of SQL answers and the tester of clients.
- **Symptom:** It succeeded where PostgreSQL gives 25006. So did a locking query that calls a writing function.
- **Cause:** The check inferred locks from the plan, whose scans record only `FOR UPDATE`, and exempted all queries with writing functions.
- **Fix:** The binder records a statement's own locking clause.
- **Test:** `OpenQueryBugsTest`, `teller-statement-effects.sql`.
