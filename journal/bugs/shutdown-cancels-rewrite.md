# A clean stop cancelled the rewrites of its sessions (fixed)

- **Found by:** the tester of upgrades, in two rolling upgrades.
- **Symptom:** an index build or rewrite was undone if its session's node got SIGTERM, although it continues after a crash.
- **Cause:** the shutdown cancels all statements, and the waiting statement took that for its client's request.
- **Fix:** the shutdown has its own cause, `NodeShutdownException`, which ends only the wait. The client loses its connection, so the outcome is unknown to it in either case.
- **Test:** `JobSqlTest.buildOutlastsTheShutdownOfItsSessionsNode`.
