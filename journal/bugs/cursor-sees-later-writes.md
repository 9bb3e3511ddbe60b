# A cursor saw later writes, and ended normally after a failure

- **Found by** the tester of clients.
- **Symptom:** an asyncpg cursor that was opened before an `UPDATE` returned the new values. After a failed fetch and `ROLLBACK TO`, it returned no further rows and no error.
- **Cause:** a query started at Execute, not at Bind, and a failed portal kept its exhausted cursor.
- **Fix:** a write, or a fetch from a cursor with a writing function, first starts the bound queries, and keeps their errors for their own Execute. Starting every query at Bind would precede the lookahead that chooses the kind of transaction. A failed portal gets 55000. Generated batches then showed that such a cursor still wrote after `SET TRANSACTION READ ONLY`; it now gets 25006.
- **Cost:** a bound query runs at the next write even if it is never fetched.
- **Test:** `PortalTest`.
