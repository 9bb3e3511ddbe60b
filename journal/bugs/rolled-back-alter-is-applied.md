# A rolled-back transaction dropped a column

- **Found by** the tester of clients.
- **Symptom:** after the error of `BEGIN; ALTER TABLE ... DROP COLUMN ...; SET search_path = bank; COMMIT`, the column was gone.
- **Cause:** the lookahead did not count session statements, Parse, Bind or Describe, so the change ran online as a transaction of its own. It also took the ignored Sync after an extended `COPY` for a commit.
- **Fix:** a writing statement is alone only if nothing that can fail precedes its commit.
- **Cost:** such batches block the table's writers, as other transactions with schema changes do.
- **Test:** `BatchOutcomeTest.failedSessionStatementUndoesSchemaChange` and `failedMessageUndoesSchemaChange`.
