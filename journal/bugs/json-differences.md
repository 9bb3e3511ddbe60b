# `json` values differed from PostgreSQL

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** `json_agg` put no line break between arrays, and `json` rejected `\u0000` and lone surrogates.
- **Cause:** It shared its formatting with `json_build_array`, and its input check with `jsonb`.
- **Fix:** The line breaks are written, and only operators and `jsonb` decode strings.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`.
- **Kept:** An index on `json`, which PostgreSQL refuses, is a documented extension. It gives no wrong answer
  (`PostgresDifferenceTest.indexOnJsonChangesNoValue`), and refusing it would break existing migrations.
