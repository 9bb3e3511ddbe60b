# An upgrade binds a string body as if it were `RETURN` (no fix exists)

- **Found by:** a review of the documented limits.
- **Symptom:** After an upgrade from 0.4.0 or earlier, a SQL routine whose body is the string `SELECT expression` reads a time literal without a zone in UTC, not in its caller's zone.
- **Cause:** The parser of those releases turned `RETURN expression` into the body `"SELECT " + expression` and the language `sql`. Their descriptor has no other field that the clause sets,
  and they kept neither the statement nor its session's zone.
- **Why no fix exists:** `RETURN timestamptz '2027-01-01'`, created in UTC, and `AS $$SELECT timestamptz '2027-01-01'$$` are stored as the same bytes. For a caller in Tokyo,
  PostgreSQL returns midnight in UTC for the first, and midnight in Tokyo for the second. Any upgrade gives both one answer, so one is wrong.
  A string body with any other text, such as a leading space or a final semicolon, stays unbound. `CREATE OR REPLACE` [restores the meaning](../../docs/guide/upgrades.md#return-bodies).
- **Test:** `EarlierDefinitionTest.stringBodyWithATimeLiteralStaysUnbound`.
