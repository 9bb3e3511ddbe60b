# An update by key failed for a guarded subquery

- **Found by:** the tester of clients.
- **Symptom:** `SET rate = coalesce(rate, (SELECT ...)) WHERE id = 1` got XX000, and a subquery got 21000 although no
  row was updated.
- **Cause:** The point update runs its subqueries before it reads the row, but their guards read that row.
- **Fix:** Such an update takes the general plan, as does one whose scalar subquery reads a table without its primary
  key.
- **Test:** `LivePostgresTest`, with `live-side-effects.sql`.
- **Cost:** These updates lock their row, instead of being deferred.
