# Two expressions give other results than PostgreSQL

- **Found by:** the engineer of SQL answers, by comparing with PostgreSQL.
- **Symptom:** `to_json(1::oid)` is a number, not a string. `generate_series(1, 3) * NULL::int` gives three rows, not one.
- **Cause:** not established. PostgreSQL folds the strict operator to NULL before it expands the set.
- **State:** open; no fix was attempted.
- **Test:** `OpenQueryBugsTest`, an expected failure.
