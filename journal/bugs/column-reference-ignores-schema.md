# A column reference ignored its schema

- **Found by:** a comparison with PostgreSQL on tables of one name in several schemas.
- **Symptom:** `DELETE FROM public.t WHERE EXISTS (SELECT FROM archive.t WHERE archive.t.id = public.t.id)` deleted every row.
- **Cause:** The parser dropped the first of three names, so both sides denoted the inner table.
- **Fix:** A scope also has each table and view without an alias under its qualified name.
- **Later:** a schema that no visible relation has was still ignored. It now gets 42P01, except in stored views and for the built-in schemas (`DumpRoundTripTest`).
- **Test:** `ledger-rows.sql` of `LedgerSchemaTest`.
