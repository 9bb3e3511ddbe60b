# An upgrade bound a string body's time literal in UTC

- **Found by:** a review of the documented limits.
- **Symptom:** After an upgrade from 0.4.0 or earlier, a SQL routine whose body is the string `SELECT expression` read a time literal without a zone in UTC, not in its caller's zone.
- **Cause:** Those releases stored `RETURN expression` as the same bytes as that string body, and kept no zone. The upgrade bound both as `RETURN` bodies.
- **Fix:** Those releases read the literal of either form at each call, so no guess is needed to keep the meaning: a body stays unbound if the time zone or `DateStyle` changes one of its literals.
  That is PostgreSQL's answer for the string body. For a `RETURN` body PostgreSQL uses the creator's zone, which no release recorded; UTC was only a guess at it.
- **Cost:** Such a `RETURN` body resolves its names at each call, as it did in 0.4.0.
- **Not changed:** A body that 0c2ac4b6 has bound and stored again keeps UTC, which that release's manual promises.
- **Test:** `EarlierDefinitionTest.bodyIsBoundUnlessALiteralDependsOnTheSession`.
