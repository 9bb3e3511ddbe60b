# An upgrade binds a string body as if it were `RETURN` (open)

- **Found by:** a review of the documented limits.
- **Symptom:** After an upgrade from 0.4.0 or earlier, a SQL routine whose body is the string `SELECT expression` reads a time literal without a zone in UTC, not in its caller's zone.
- **Cause:** Those releases stored `RETURN expression` as the same text, so the upgrade cannot tell the two apart.
- **Fix:** None: leaving both unbound would give wrong answers for `RETURN` bodies. `CREATE OR REPLACE` [restores the meaning](../../docs/guide/upgrades.md#return-bodies).
- **Test:** `EarlierDefinitionTest.stringBodyWithATimeLiteralStaysUnbound`.
