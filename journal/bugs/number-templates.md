# `to_char` of numbers differed for unusual templates

- **Found by:** the tester of queries.
- **Symptom:** Signs, separators, leading zeros and overflow marks were placed differently, and floats were rounded as
  decimals.
- **Cause:** The rules were inferred from common templates only.
- **Fix:** `NumberPrinter` fills the template slot by slot, and floats round their binary value.
- **Test:** `RandomScalarTest` (`NUMBER_OUTPUT`, `NUMBER_INPUT`).
