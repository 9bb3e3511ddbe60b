# A repeated group key was taken for another expression

- **Found by:** the last tester of the fixes.
- **Symptom:** `GROUP BY DISTINCT` repeated subtotals whose key has a string literal. A grouped `unnest` that the select list
  used twice gave a cross product.
- **Cause:** The parser compared keys with their offsets in the text, and each call of a set-returning function has its own column.
- **Fix:** The binder removes duplicate sets by their bound keys, and compares such calls by their arguments.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
