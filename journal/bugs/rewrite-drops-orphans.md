# A partial index disabled a foreign key, and a rewrite dropped the orphans

**Found** by the testers of schema changes and transactions. A referenced account could be deleted, and 90 of 18,000 postings
vanished when the allocator clustered them under the accounts.

**Cause.** `ConstraintChecker` sought referencing rows in any index on the key's columns, also a partial one. The backfill
omitted a row without a parent, and nothing compared its result with the table.

**Fix.** The check uses a partial index only if its predicate follows from the key being not NULL. The backfill fails with
23503 at an orphan. Before the switch, each leader sums the checksums of its rows in both forms at one snapshot, and a
difference undoes the job with XX001. That also covers an orphan that an update moves behind the backfill, and a checkpoint
of an earlier release.

Storing orphans under an orphan suffix was rejected: only inferred paths adopt such rows when their parent appears.

Inside a transaction, the comparison first reported XX001 after a lost lock, as the tester of writes found. It now confirms its
reads, which gives 40001.

**Cost.** A rewrite that copies rows scans them twice more, without locks.

**Test.** `migration-foreign-keys.sql`, `DamagedSchemaTest.rewriteFailsUntilOrphansHaveAParent`,
`TableBackfillTest.verificationFindsAWrongCopy`.
