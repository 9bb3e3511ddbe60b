# A catalog vector that is cast to an array starts at 1

- **Found by:** a comparison with PostgreSQL on the queries of other databases' test suites.
- **Symptom:** `(indkey::int2[])[0]` is NULL; PostgreSQL keeps the lower bound of 0.
- **Cause:** an array value has no lower bound. Only the vector's type says that it starts at 0.
- **Failed attempt:** shifting a subscript of such a cast. The tester of the SQL fixes showed that `generate_subscripts` and
  `array_lower` then disagreed with it, so a key lost its first column; it was undone. A complete fix needs array bounds, which
  are a missing feature. Refusing the cast would break `= ANY (indkey::int2[])`, which is right.
- **Test:** `MissingFeatureTest.castOfVectorKeepsLowerBound`, an expected failure.
