# Nested rows with NULL fields compared as NULL

- **Found by:** the tester of statements.
- **Symptom:** `((1, NULL), 2) = ((1, NULL), 2)` was NULL, and is true in PostgreSQL.
- **Cause:** Nested rows were compared field by field, like the outer ones. PostgreSQL compares them as records, in
  which NULL equals NULL and sorts last.
- **Fix:** `RowComparisons` builds a record for each nested row.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
- **Cost:** The fields of a nested row no longer select an index range.
