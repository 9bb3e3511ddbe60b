# A dump with a delegated grant did not restore

- **Found by:** a rerun of the application tester's comparisons.
- **Symptom:** pg_dump restores a grant of another role than the owner under `SET SESSION AUTHORIZATION`, which got 0A000. The restore stopped, or gave the grant to the wrong grantor.
- **Fix:** a superuser's login may run that statement. The audit log and `pg_stat_activity` keep the name of the login.
- **Test:** `DumpRoundTripTest`, `SessionResetTest`.
