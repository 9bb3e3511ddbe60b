# asyncpg's pool raised an error after a commit

- **Found by** the testers of clients.
- **Symptom:** `pool.execute` raised 0A000 although its update was applied, so a retry applied it twice.
- **Cause:** the query with which the pool resets a connection has `pg_advisory_unlock_all()`, `CLOSE ALL` and `UNLISTEN *`.
- **Fix:** these three succeed.
- **Cost:** none.
- **Test:** `PortalTest.resetQueryOfAsyncpgClosesPortals`.
