# A `RANGE` frame evaluated its sort key several times

- **Found by:** a comparison with PostgreSQL on the queries of other databases' test suites.
- **Symptom:** with an offset and a volatile key, such as `nextval`, the frames held the wrong rows.
- **Cause:** each bound had its own copy of the key's expression.
- **Fix:** such a key is computed once per row.
- **Test:** `rare-forms.script` in `RecordedAnswersTest`.
