# A rewrite did not wait for an open writer of its table

**Found** by the tester of schema changes. A transaction got 0.5 s instead of 10 s, and then 40001.

**Cause.** Only the tables in `FROM` were registered.

**Fix.** The targets of `INSERT`, `UPDATE`, `DELETE` and `COPY` are too.

**Test.** `SchemaChangeOutcomeTest.rewriteWaitsForAWriterThatNamedItsTableOnlyAsATarget`.
