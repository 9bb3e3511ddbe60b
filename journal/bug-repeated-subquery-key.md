# A key with a subquery must be repeated in the same spelling

- **Found by:** the engineer of SQL answers, by comparing with PostgreSQL.
- **Symptom:** `SELECT n + (SELECT t.n) ... GROUP BY n + (SELECT n)` gets 42803, and the same with `DISTINCT ON` 42P10.
- **Cause:** not established; the same spelling in both places is accepted.
- **State:** open; no fix was attempted.
- **Test:** `OpenQueryBugsTest`, an expected failure.
