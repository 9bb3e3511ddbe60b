# `power` failed for daily interest over 20 years

- **Found by:** the tester of queries.
- **Symptom:** `power(1 + 0.05 / 365, 365 * 20)` got 22003. `gcd` of numerics, `date_trunc` of an interval, `date_part`
  of a time field of a date, and `extract` of `julian` or `timezone_hour` failed too.
- **Cause:** The limit applied to the exact intermediate power. The other overloads and units were missing.
- **Fix:** `power` estimates the size of its result and computes 40 digits more. The missing cases of the listed
  functions exist.
- **Test:** `RandomScalarTest` (`ARITHMETIC`, `TIME_FIELD`).
