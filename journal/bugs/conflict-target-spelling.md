# ON CONFLICT needed a partial index's own spelling

- **Found by:** the tester of clients.
- **Symptom:** `WHERE deleted = false` got 42P10 for an index `WHERE NOT deleted`, as did a reordered `IN` list.
- **Cause:** Conditions were compared without normalization, and only an equality could imply another condition.
- **Fix:** Negations and comparisons with constants get one form, and a list implies what each of its elements does.
- **Still open:** A parameter in the condition implies nothing, since indexes are chosen before its value is known. PostgreSQL accepts it
  until it switches to a generic plan. No fix was tried: all executions share one bound statement, so it needs binding per execution.
  `ConflictParameterTest` is the expected failure.
- **Test:** `teller-conflict-targets.sql`.
