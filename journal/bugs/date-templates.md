# `to_date`, `to_timestamp` and `TZ` differed from PostgreSQL

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** `FX` was ignored, conflicting and short fields were accepted, no week, quarter, century or Julian day was
  read, and `TZ` printed names such as BRT for -03.
- **Cause:** The scanner had only the common cases, and the JDK does not include the abbreviations of the IANA database.
- **Fix:** `DateTimeScanner` follows the rules for blanks, separators and widths, and `ScannedDateTime` combines the
  fields. `ZoneNames` reads a generated table of 30 KB.
- **Test:** `RandomScalarTest` (`TIME_INPUT`, `TIME_OUTPUT`) and `LivePostgresTest`, with `live-edge-cases.sql`.
