# A catalog vector that was cast to an array started at 1

- **Found by:** a comparison with PostgreSQL on the queries of other databases' test suites.
- **Symptom:** `(indkey::int2[])[0]` was NULL; PostgreSQL keeps the lower bound of 0.
- **Cause:** an array value had no lower bound. Only vectors started at 0.
- **Failed attempt:** shifting a subscript of such a cast. `generate_subscripts` and `array_lower` then disagreed with it.
- **Fix:** an array value can start at 0. Casts, functions, comparisons, both wire formats, rows and keys keep that bound.
  Other arrays keep their encodings.
- **Cost:** as in PostgreSQL, such an array does not equal one that starts at 1, and a vector compared with an array gets 42883.
- **Test:** `MissingFeatureTest.castOfVectorKeepsLowerBound` and `teller-array-bounds.sql`.
