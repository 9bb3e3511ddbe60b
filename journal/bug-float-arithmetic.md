# Floating-point results differed from PostgreSQL

- **Found by:** a review of the documented differences from PostgreSQL. Random expressions found more.
- **Symptom:** `sum(real)` added in double precision, an underflow gave 0, and `width_bucket` computed in decimal.
  `sign` of NaN, `sin` of infinity and `power(1, NaN)` differed, and large values could print another last digit.
- **Cause:** Java's conventions were taken for those of C. The JDK also prints digits that lie exactly halfway to the
  next value, and PostgreSQL does not.
- **Fix:** Each follows PostgreSQL. Two differences in the last digits stay, since PostgreSQL has no fixed answer there:
  its `exp`, `ln` and trigonometry are those of the C library, and its statistical aggregates depend on the order of the
  rows, whereas exact sums do not.
- **Test:** `RandomScalarTest` (`ARITHMETIC`) and `LivePostgresTest`, with `live-edge-cases.sql`.
- **Cost:** `sum(real)` is as imprecise as in PostgreSQL, and its result can depend on the plan.
- **Still open:** `PostgresDifferenceTest` shows the remaining difference as an expected failure.
