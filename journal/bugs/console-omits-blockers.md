# The console omits some blocking sessions (open)

- **Found by:** an operator's trial of the console.
- **Symptom:** Sessions has no row for the idle holder of an awaited advisory lock, and names no blocker for an `ALTER TABLE` behind an open update.
- **Cause:** The page lists only busy sessions by default. `WaitGraph` knows only waits for row, table and advisory locks.
- **Fix:** Not attempted.
- **Test:** `OpenConsoleBugsTest.idleHolderOfAnAdvisoryLockIsListed` and `blockerOfASchemaChangeIsNamed`.
