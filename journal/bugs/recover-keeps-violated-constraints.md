# A recovery kept constraints that its rows violated

- **Found by:** the testers of membership and of the operator's tools.
- **Symptom:** a migration corrected rows, and then added `NOT NULL`, a check or a domain's constraint. The recovery lost the corrections and exited with 0, and `NOT IN` gave wrong rows.
  A temporary table's sequence, and a table with a dot in its name, gave false findings instead.
- **Cause:** the command validated only foreign keys and indexes. It included temporary relations, and took every dot for the end of a schema's name.
- **Fix:** it also counts nulls, evaluates checks, and casts each column with a domain from its text. Users' expressions run read-only as the table's owner. Plans rely on `NOT NULL`, so a
  violated one becomes a `NOT VALID` check.
  A review found that this failed for an identity column, which now loses its identity first, and that the nulls failed the rebuild of every index. A backfill now skips an existing `NOT NULL`.
- **Test:** `RecoverCommandTest.reportsTheConstraintsThatTheRecoveredRowsViolate`.
- **Cost:** the command scans each affected table once, and again for each check and each column with a domain.
