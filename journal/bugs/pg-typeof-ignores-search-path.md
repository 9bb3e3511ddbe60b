# `pg_typeof` ignored the search path for domains and row types

- **Found by:** the tester of clients.
- **Symptom:** With `search_path = app, public`, a domain printed as `app.amount`, and a hidden `public.amount` as `amount`, which names the other type.
- **Cause:** Only an enum's name was looked up under the reader's path.
- **Fix:** `NameStringBinder.qualifyTypeName` does that for each type of the user's, and gives a routine's row variable its declared type instead of `record`.
  A `regtype` literal also finds temporary types.
- **Test:** `TellerSqlTest`, with `teller-object-identifiers.sql`.
