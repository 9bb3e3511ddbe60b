# Volatile functions ran another number of times than in PostgreSQL

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** A call ran once per grouping set, once for two equal aggregates, and not for the rows that `OFFSET`
  skips.
- **Cause:** Rows were repeated per set before the call, equal aggregates were merged, and the select list ran after the
  offset.
- **Fix:** Volatile inputs are computed before the rows are repeated, only a sort key shares a volatile aggregate, and
  the offset is applied last.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
- **First attempt:** A second `LIMIT` above the call made writing functions fail with 0A000, as the tester of this
  change found.
  `LIMIT 0` with an offset also called them for the skipped rows, as the tester of statements found.
