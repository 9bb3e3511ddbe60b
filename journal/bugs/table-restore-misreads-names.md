# A table's restore misreads names, and fails for wide rows

- **Found by:** the tester of backups.
- **Symptom:** `--table public.x` did not exist, `--as public.x` created `"public.x"`, and a type with a dot in its name or a row of 9 MB failed.
- **Cause:** The names were used as stored names. The copy had one column group, and a row had to fit a record of `COPY`.
- **Fix:** The names are split at the schema. The copy has the original's column groups, and a longer row is inserted with parameters.
- **Test:** `TableRestoreTest`.
