# Failure messages filled the catalog

**Found** by the tester of schema changes. The tenth `CREATE INDEX` that failed on a value of 3.5 MB never returned.

**Cause.** The catalog keeps the failures of 32 jobs, and each message quoted the value, until the catalog exceeded the limit
of one write.

**Fix.** A stored message or detail has at most 16,384 characters. Messages of an earlier release are cut when they are
decoded.

**Test.** `SchemaChangeOutcomeTest.failuresThatQuoteLargeValuesDoNotFillTheCatalog`.
