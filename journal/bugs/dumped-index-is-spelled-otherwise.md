# A dumped index was spelled otherwise

- **Found by** the tester of clients. After a restore into PostgreSQL, `ON CONFLICT (id) WHERE active IS TRUE` gets 42P10 there. The index has the same rows, and matches in Muro.
- **Cause:** The binder turns `IS TRUE`, `IS DISTINCT FROM`, `nullif`, a simple `CASE` and row comparisons into simpler nodes, which the catalog stores and prints.
- **Fix:** `SpellingRecorder` notes each such part as a text template with its bound operands, which the index stores beside its expressions. They follow renames, and plans never read them.
- **Limit:** An index from before protocol version 9 has no such record, and a change of an operand's type discards it. Both still print an equivalent expression.
- **Test:** `TellerSqlTest`, with `teller-indexes.sql`, and `UnfinalizedUpgradeTest`.
