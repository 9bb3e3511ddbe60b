# Catalog queries and routines do not use the transaction's snapshot (open)

**Found** by the tester of readers.

- While a transaction that creates a table and updates a row commits, a query can see the row but not the table in `pg_tables`.
- A transaction that has read no table sees another session's new routine bodies and tables in its later statements.
- After a restart at a cut-off site, stale catalog queries and routines that read no table get 57P03.

**Cause.** They use the cached catalog. Its [lease](bug-outdated-catalog-answers.md) covers only changes that have returned,
and the time of its last refresh is not stored.

**Tried.** Only the lease. A fix needs a snapshot of the system group for these statements, which costs each a round trip.

**Test.** `CutOffCatalogTest.catalogQueryAgreesWithTheRowsOfAChangeThatHasNotReturned` is expected to fail. The other two
cases have no test.
