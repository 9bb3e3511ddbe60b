# Set-returning functions were expanded at the wrong step

- **Found by:** a comparison of mutated queries with PostgreSQL.
- **Symptom:** `SELECT DISTINCT ON (a) unnest(b) ... ORDER BY a` returned one element per `a` in place of all. A nested set-returning
  function beside another gave other rows.
- **Cause:** Sets were expanded before `DISTINCT ON`, and nested ones were grouped from the outside in.
- **Fix:** They follow `DISTINCT ON` unless a sort key has one, and are grouped from the inside out.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
