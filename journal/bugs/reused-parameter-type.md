# A parameter that is used twice lost part of its value

- **Found by:** the tester of clients.
- **Symptom:** `SELECT $1::timestamp ... WHERE opened_on <= $1` stored midnight, and `VALUES ($1, $1)` stored 007 as 7
  in a text column.
- **Cause:** The first use decides the type, and `WHERE` was bound before the select list. A conflicting later use was
  ignored.
- **Fix:** Clauses are bound in PostgreSQL's order. A row of `VALUES` or `SET` is bound whole before it is converted,
  and a conflict gets 42P08, as in PostgreSQL, unless the conversion is exact.
- **Test:** `ParameterInferenceTest`.
