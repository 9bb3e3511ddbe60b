# RESTRICT accepted a reference to a key that its statement had replaced

- **Found by:** the engineer of SQL answers, by comparing with PostgreSQL.
- **Symptom:** A `WITH` that removes a key, inserts it again and points a child at it succeeded. PostgreSQL gives 23503. The data stayed valid.
- **Cause:** The removal was checked at once, and again only if that failed.
- **Fix:** If a part of the statement writes the referencing table, the rows that have taken over removed keys are checked at its end.
- **Cost:** One or two more rounds for such a statement. The check is omitted for removed rows that do not fit in memory.
- **Test:** `teller-statement-effects.sql`.
