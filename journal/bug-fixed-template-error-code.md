# Invalid text for an FX template gets another SQLSTATE (open)

- **Found by:** `RandomScalarTest`, in one of the 30,000 templates of seed 8802.
- **Symptom:** `to_date('197502T -01, -03-30-', 'FXYYYY""MM"T"W""HH24, TZH-TZM-')` gets 22007, and 22008 in PostgreSQL. Both refuse it.
- **Cause and fix:** not investigated.
- **Test:** `TemplateErrorCodeTest`, an expected failure.
