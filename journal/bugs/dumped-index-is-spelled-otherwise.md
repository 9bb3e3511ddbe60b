# A dumped index is spelled otherwise (open)

- **Found by** the tester of clients. After a restore into PostgreSQL, `ON CONFLICT (id) WHERE active IS TRUE` gets 42P10 there. The index has the same rows, and matches in Muro.
- **Cause:** The binder turns `IS TRUE`, `IS DISTINCT FROM`, `nullif`, a simple `CASE` and row comparisons into simpler nodes, which the catalog stores and prints.
- **Fix:** Not tried. The printer cannot tell `IS TRUE` from a written `coalesce(active, false)`, so the catalog would need the original text.
- **Test:** `OpenDifferenceTest.indexDefinitionKeepsItsSpelling`, an expected failure.
