# `WHEN OTHERS` hid a missing feature

- **Found by:** a comparison with PostgreSQL on the queries of its regression suite.
- **Symptom:** a block that PostgreSQL completes was undone, its handler ran, and the call succeeded with another result.
- **Cause:** a routine's statements are bound when they first run, so their 0A000 reached the handler.
- **Fix:** `OTHERS` leaves 0A000 to the client, unless `RAISE` or an unsupported value caused it. A handler that names
  `feature_not_supported` still catches it.
- **Failed attempt:** unsupported values, such as a numeric NaN, at first passed the handler too. The tester of the SQL fixes
  showed that this broke functions that try a cast.
- **Cost:** a routine that relied on the hidden error now fails. So does one that catches a statement which PostgreSQL too
  refuses with 0A000, such as `count(*) ... FOR UPDATE`.
- **Test:** `MissingFeatureTest`, and `rare-forms.script` in `RecordedAnswersTest`.
