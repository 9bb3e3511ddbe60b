# A key space that `ROLLBACK TO` had undone was reused and cleared

**Found** by the testers of schema changes, transactions, connectors and the core. After a transaction undid a `CREATE TABLE`
or `CREATE INDEX` and committed another change, the next table, index or rewritten table lost all its rows.

**Cause.** The undo restored `nextKeySpaceId`, but the commit recorded the undone key space as dropped. The collector cleared
whatever a record named.

**Fix.** The counter never decreases. A commit fails if it would drop a key space that its catalog uses or can allocate. The
collector checks every span against the current catalog, since released data can hold such records: it skips those in use,
and first raises the counter above those that are unallocated.

**Test.** `SchemaChangeOutcomeTest.undoneKeySpaceIsNotAllocatedAgain`; `DamagedSchemaTest` opens data with both kinds of
record.
