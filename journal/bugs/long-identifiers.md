# Identifiers were cut at 63 characters, not bytes

- **Found by:** a review of the documented differences, and the comparison with PostgreSQL's regression queries.
- **Symptom:** A non-ASCII name of over 63 bytes kept more characters than in PostgreSQL, and no notice was sent. A long literal did not equal the `name` that it had created.
- **Cause:** The lexer counted characters, and names were compared as `text`.
- **Fix:** Identifiers, names in strings and such literals are cut by bytes. Released versions stored longer names, and renaming those could make two equal.
  So `LongNames` leaves an identifier intact if the catalog has it, and a statement with a truncation is parsed again for its catalog.
- **First attempt:** It also cut the variables and aliases of stored routines and views, and the tester of SQL made two of them one. Each now records
  by which rule it was written.
- **Test:** `teller-long-names.sql`, `StoredLongNameTest`.
