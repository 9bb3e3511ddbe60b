# A comparison with the constant NULL could fail

- **Found by:** sqllogictest, in 9 of 201,116 queries.
- **Symptom:** An overflow or a division by zero in a condition that cannot be true.
- **Cause:** Only expressions whose operands are all constant were folded.
- **Fix:** `NullFolding` replaces a strict operation on a constant NULL, and a filter that cannot be true reads no row.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql` and `ReportGenerator.generateEdgeCase`.
