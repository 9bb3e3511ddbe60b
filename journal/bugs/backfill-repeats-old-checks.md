# A backfill evaluated the old checks again

**Found** by the tester of the operator's tools. `CREATE INDEX` failed with 23514 under inserts into a table with `CHECK
(posted_at <= now())`.

**Cause.** The backfill evaluated all checks, at the time of the statement's start.

**Fix.** It evaluates only new checks, at the present time, and reports violations in PostgreSQL's words.

**Test.** `migration-columns.sql` in `MigrationAgreementTest`.
