# A deadlock of session-level advisory locks lasted 70 s

- **Found by** the tester of the core.
- **Symptom:** Two autocommit sessions each held a lock and asked for the other's. PostgreSQL gives 40P01 after 1 s.
- **Cause:** The victim's statement was replayed 64 times. A replay keeps the locks of earlier statements, so each formed the same cycle.
- **Fix:** A session with such locks gets 40P01 at once.
- **Test:** `ExplicitLockTest.deadlockOfSessionLevelLocksIsNotReplayed`.
