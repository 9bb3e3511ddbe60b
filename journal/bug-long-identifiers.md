# Identifiers were cut at 63 characters, not bytes

- **Found by:** a review of the documented differences, and the comparison with PostgreSQL's regression queries.
- **Symptom:** A non-ASCII name of over 63 bytes kept more characters than in PostgreSQL, and no notice was sent. A long literal did not equal the `name` that it had created.
- **Cause:** The lexer counted characters, and names were compared as `text`.
- **Fix:** Identifiers, names in strings and such literals are cut by bytes. Released versions stored longer names, and renaming those could make two equal.
  So `LongNames` leaves an identifier intact if the catalog has it, and a statement with a truncation is parsed again for its catalog.
- **Cost:** Two aliases or variables in a stored view or routine that differ only after 63 bytes are now one name, as in PostgreSQL.
- **Test:** `teller-long-names.sql`, `StoredLongNameTest`.
