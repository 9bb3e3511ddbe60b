# A schema change does not wait for explicit locks, and an advisory wait can count as a deadlock (open)

- **Found by:** the tester of [explicit locks](explicit-locks-are-lost.md).

| Symptom | Cause | Not attempted |
|---|---|---|
| `TRUNCATE` passes a `LOCK` or `FOR UPDATE`, whose holder then gets 40001. PostgreSQL makes it wait. | It fences the old keys without locking them. | It could lock the table first. It holds the catalog's lock meanwhile, so all schema changes would wait too. |
| A transaction that waits 1 s for an advisory lock gets 40001 if another waits for its explicit locks, even without a cycle. | Deadlock probes follow only the leaders' lock tables. | A probe would have to pass through the advisory queues, which name sessions. |

- **Test:** `ExplicitLockTest.truncationWaitsForATableLock`.
