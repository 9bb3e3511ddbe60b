# Identifiers are cut at 63 characters, not bytes (open)

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** A non-ASCII name of over 63 bytes keeps more of its characters than in PostgreSQL, and no notice is sent.
  Likewise, the result column of `interval '1' day` lacks its type modifier. No value differs.
- **Cause:** The lexer counts characters, and the type `interval` has no modifiers.
- **Fix:** None. Released versions stored such names in tables, views and routines. Cutting by bytes would make those
  objects unreachable, and renaming them can make two names equal.
- **Test:** `PostgresDifferenceTest.truncatesIdentifiersByBytes`, an expected failure.
