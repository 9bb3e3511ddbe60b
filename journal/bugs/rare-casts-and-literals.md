# Rare casts and literals differed from PostgreSQL

- **Found by:** a comparison with PostgreSQL on the queries of other databases' test suites.
- **Symptom:** `"char"` and `integer` were cast through text, not by character code, and `format_type` printed an unknown type's
  number. `'-NaN'`, hexadecimal input with tabs or CRLF, `mod(7, $1)` and `varchar(2) 'text'` failed.
- **Cause:** each was a missing case; for `mod`, the last rule for choosing an overload.
- **Fix:** the cases are added.
- **Test:** `rare-forms.script` in `RecordedAnswersTest`.
