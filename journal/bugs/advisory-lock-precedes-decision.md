# An advisory lock passed on before its holder's commit was decided

- **Found by:** reading the code, and confirmed by the tests below.

| Symptom | Cause | Fix |
|---|---|---|
| After 40003, the next holder could read before the commit reached a log. | The release was an unrelated commit in the system group. | The lock stays in its queue until each group has logged the commit or a refusal. The session does not wait for that. |
| A holder whose lease had ended could still run `setval`. | `setval` commits in a transaction of its own. | That transaction requires the lease record too. |

- **Rejected:** A fence key per lock, which its release deletes. It needs a new stored format, and a release would wait behind a stuck prepare.
- **Cost:** After 40003, the lock is unavailable for as long as one of the commit's groups is. `setval` under a lock also prepares in the system group.
- **Tests:** `UndecidedCommitLockTest`, `ReplayTest.advisoryLockIsRetainedAfterAnUndecidedCommit`, `AdvisoryLockFenceTest`.
