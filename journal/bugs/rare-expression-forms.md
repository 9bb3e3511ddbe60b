# Rare forms differed from PostgreSQL

- **Found by:** a comparison with PostgreSQL on the queries of its regression suite.
- **Symptom:** an octal escape gave the `"char"` backslash; a subscripted subquery lost its name; `substring` took a pattern and
  its escape for numbers; `RAISE check_violation` had the code as its message. A repeated name of a unique constraint got 42710,
  not 42P07. `pg_get_viewdef('name')`, `RESET SESSION AUTHORIZATION` and `'[]'::jsonb #- '{a}'` failed.
- **Cause:** each was a missing case.
- **Fix:** the cases are added. A `"char"` outside ASCII, which was stored as an empty one, gets 0A000.
- **Test:** `rare-forms.script` in `RecordedAnswersTest`.
