# Tags, warnings and settings differed from PostgreSQL

- **Found by** the comparison of generated protocol batches, and the testers of clients and of connectors.
- **Symptom:** a further Execute of a portal with `RETURNING` repeated its row count. `SET LOCAL` warned in a query of several statements. Describe answered in a failed block. A custom setting was NULL instead of empty after its undo. An error under a savepoint restored no setting until `ROLLBACK TO`.
- **Cause:** these cases were not in the recorded transcripts.
- **Fix:** each follows PostgreSQL.
- **Cost:** none.
- **Test:** `RandomProtocolTest`.
