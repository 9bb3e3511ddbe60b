# `has_function_privilege` answered for another schema's function (fixed)

- **Found by:** the tester of clients.
- **Symptom:** `has_function_privilege('teller', 'vault.pay(int)', 'EXECUTE')` answered for `public.pay(int)`. `'now()'` and `'fee(numeric(10,2))'` got 42883. `has_column_privilege` failed for the system's relations, and answered for a missing column number.
- **Cause:** The inquiry compared the unqualified name with the stored one, and split the signature at every parenthesis and comma.
- **Fix:** It parses the signature, and looks it up among the rows of `pg_proc`, by its schema or the search path.
- **Test:** `teller-object-identifiers.sql`, which PostgreSQL answers too.
