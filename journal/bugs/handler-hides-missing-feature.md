# `WHEN OTHERS` hid a missing feature

- **Found by:** a comparison with PostgreSQL on the queries of its regression suite.
- **Symptom:** a block that PostgreSQL completes was undone, its handler ran, and the call succeeded with another result.
- **Cause:** a routine's statements are bound when they first run, so their 0A000 reached the handler.
- **Fix:** `OTHERS` leaves 0A000 to the client, unless `RAISE` caused it, or a time unit that PostgreSQL refuses alike. A handler that names
  `feature_not_supported` still catches it.
- **Failed attempt:** 0.4.0 let `OTHERS` catch unsupported values, for functions that try a cast. That undid a valid block which
  read `'infinity'::date`. An array literal is now parsed whole first, so that an invalid one still gets 22P02.
- **Cost:** a routine that relied on the hidden error now fails. So does one that catches a statement which PostgreSQL too
  refuses with 0A000, such as `count(*) ... FOR UPDATE`.
- **Test:** `MissingFeatureTest`, and `rare-forms.script` in `RecordedAnswersTest`.
