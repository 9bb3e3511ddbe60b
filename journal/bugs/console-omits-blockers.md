# The console omits some blocking sessions (fixed)

- **Found by:** an operator's trial of the console.
- **Symptom:** Sessions has no row for the idle holder of an awaited advisory lock, and names no blocker for an `ALTER TABLE` behind an open update.
- **Cause:** The page lists only busy sessions by default. `WaitGraph` knows only waits for row, table and advisory locks.
- **Fix:** The holder of an advisory lock counts as busy. Once protocol version 9 is active, each node also reports the sessions that wait for a rewrite, and those whose transactions it waits for. `pg_blocking_pids` has them too.
- **Test:** `ConsoleReportTest.idleHolderOfAnAdvisoryLockIsListed` and `blockerOfASchemaChangeIsNamed`.
