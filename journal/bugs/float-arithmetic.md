# Floating-point results differed from PostgreSQL

- **Found by:** a review of the documented differences from PostgreSQL. Random expressions found more.
- **Symptom:** `sum(real)` added in double precision, an underflow gave 0, and `width_bucket` computed in decimal.
  `sign` of NaN, `sin` of infinity and `power(1, NaN)` differed, and large values could print another last digit.
- **Cause:** Java's conventions were taken for those of C. The JDK also prints digits that lie exactly halfway to the
  next value, and PostgreSQL does not.
- **Fix:** Each follows PostgreSQL. `exp`, `ln`, `power`, `cbrt` and trigonometry called the C library, as it does, until [they became portable](../portable-float-functions.md). Statistical
  aggregates of floats use its algorithm in place of exact sums, and aggregates of floats obey their `ORDER BY`, which was ignored.
- **Test:** `RandomScalarTest` (`ARITHMETIC`), `PostgresDifferenceTest`, and `LivePostgresTest` with `live-edge-cases.sql`.
- **Cost:** `sum(real)` and the statistics are as imprecise as in PostgreSQL, and can depend on the plan. With `ORDER BY`, such an
  aggregate holds its rows, as `array_agg` does.
