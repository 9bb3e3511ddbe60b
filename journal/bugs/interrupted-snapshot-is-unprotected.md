# A reader whose first query had been cancelled got 40001 after a schema change

- **Found by:** a tester who checked the record of requests under faults.
- **Symptom:** The first `SELECT` of a transaction timed out under a savepoint. After `ROLLBACK TO`, an unrelated `CREATE TABLE` failed the reader.
  After a timeout during an outage, it also kept getting 57P03 once the outage had ended.
- **Cause:** Only the statement that begins the transaction protects its snapshot from schema changes, and it had failed before that step.
- **Fix:** A cancellation at that point discards the unused snapshot and catalog, so the next statement begins again. Read-only transactions do the same.
- **Cost:** None.
- **Test:** `InterruptedSnapshotTest`.
