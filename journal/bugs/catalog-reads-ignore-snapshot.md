# Catalog queries and routines did not use the transaction's snapshot

**Found** by the tester of readers.

- While a transaction that creates a table and updates a row committed, a query could see the row but not the table in `pg_tables`.
- A transaction that had read no table saw another session's new routine bodies and tables in its later statements.
- After a restart at a cut-off site, stale catalog queries and routines that read no table got 57P03.

**Cause.** They used the cached catalog. Its [lease](outdated-catalog-answers.md) covers only changes that have returned,
and the time of its last refresh was not stored.

**Fix.** These statements open the transaction's snapshot. A catalog query then reads the catalog's version, and the catalog at the
snapshot if that differs. Routines need no such read, since a new body or overload fences all tables. A writer validates the catalog
relations that it read at its commit. A lock instead would let an idle client block all schema changes. A stale result reports
the earlier of the snapshot's and the catalog's times. The latter is stored with the machine's boot clock, so it outlasts the
process, but [not a reboot](rebooted-site-refuses-stale-reads.md).

Testers of this fix found that a stale block at an idle node still saw later migrations, and then that a cut-off site refused
such a block if one of its copies was older than the catalog. It now leaves that copy out (`StaleBlockMigrationTest`).

**Cost.** One round trip to the system group per transaction that reads the catalog, and two more if it writes. A single catalog
query without tables still uses the lease.

**Test.** `CatalogSnapshotTest`, `StaleCatalogTest`, `CutOffCatalogTest`.
