# A routine's FOR SHARE runs in a read-only transaction

- **Found by:** the engineer of SQL answers, by comparing with PostgreSQL.
- **Symptom:** it succeeds where PostgreSQL gives 25006. `FOR UPDATE` is refused.
- **Cause:** not established.
- **State:** open; no fix was attempted.
- **Test:** `OpenQueryBugsTest`, an expected failure.
