# Invalid text for an FX template got another SQLSTATE

- **Found by:** `RandomScalarTest`, in one of the 30,000 templates of seed 8802.
- **Symptom:** `to_date('197502T -01, -03-30-', 'FXYYYY""MM"T"W""HH24, TZH-TZM-')` got 22007, and 22008 in PostgreSQL. Both refuse it.
- **Cause and fix:** PostgreSQL reads a fixed-width field as 0 if blanks but no digits are there. `DateTimeScanner` now does too.
- **Test:** `TemplateErrorCodeTest`.
