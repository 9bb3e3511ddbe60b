# Existing rows got an added column's later default

**Found** by the tester of schema changes: `ADD c ... DEFAULT false, ALTER c SET DEFAULT true` stored `true`. `SET NOT NULL,
DROP NOT NULL` also ran in the written order.

**Cause.** The rewrite filled the column with the default of the final definition.

**Fix.** The binder passes the fill values separately, and orders the clauses by PostgreSQL's passes.

**Test.** `migration-columns.sql` in `MigrationAgreementTest`.
