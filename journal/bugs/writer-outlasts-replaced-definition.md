# An open writer committed with half of a migration

- **Found by:** a tester who checked recorded histories.
- **Symptom:** A writer saw a migration's rows, but the view that it had replaced: through a routine, or in a query that read no key.
  Another caught the violation of a dropped `CHECK`, or the error for a new table or label, and committed that. Conversely, a stale
  reader got 40001 when a view without tables was replaced.
- **Cause:** Only fences told an open transaction of a change, and none of these uses meets one.
- **Fix:** `CatalogReads` collects the views and the causes of errors, and the commit checks them under a lock on the catalog's version.
  Readers take views without tables from their snapshot's catalog. Fencing all tables instead would fail every open writer.
  At first any change failed a writer that had outlasted a data error; now only those of the tables that it has used do.
  The first fix also missed errors that arise when a statement is bound.
- **Cost:** A writer that has used a view, or has outlasted an error of class 22, 23 (but for 23505) or 42, needs the system group for its
  commit, which takes up to two more round trips.
- **Second fix:** Guessing the cause from the SQLSTATE missed errors that name no table, such as 42601 for too many values, and errors before the
  first executed statement. A binding error now [carries its dependencies](../transaction-catalog.md), and the session keeps them until its transaction begins.
- **Test:** `MigrationVisibilityTest`.
