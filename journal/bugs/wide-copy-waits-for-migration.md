# A `COPY` of wide rows waited for any open migration, and failed together with an open `INSERT`

- **Found by:** the tester of clients.
- **Cause:** The first load of a table starts a rewrite that separates its documents. That needs the catalog's lock, and fences open writers, whose rows the test for an empty table cannot see.
- **Fix:** The load first waits up to 3 s for the table's open writers, and as long for the lock. If either wait fails, it keeps the layout.
- **Cost:** Such a table is left to the allocator's later rewrite. Before protocol 9, writers are not awaited.
- **Test:** `DocumentLoadTest.layoutStaysBesideAnOpenWriterOrMigration`.
