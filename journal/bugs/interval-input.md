# Malformed intervals were accepted with another value

- **Found by:** the testers of clients and of connectors.
- **Symptom:** `'2,5 days'` was 7 days, `'1,000 days'` 1 day, `'1:30.5'` an hour and a half, and `'1-25'` was accepted.
  ISO 8601's basic format, RFC 1123 dates and the zone `EST` were refused.
- **Cause:** The parser added up any sequence of fields, and took every number without a unit for days.
- **Fix:** Each unit may be set once, a number without a unit must be last or precede hours, two numbers with a fraction
  are minutes and seconds, and months are checked. The refused spellings are read.
- **Test:** `RandomScalarTest` (`INTERVAL`) and `LivePostgresTest`, with `live-edge-cases.sql`.
