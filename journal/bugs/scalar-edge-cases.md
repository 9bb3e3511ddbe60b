# Subscripts, `SIMILAR TO` and some casts gave other values than in PostgreSQL

- **Found by:** a comparison of 33,606 calls of the supported functions, operators and casts on boundary values, and of
  written queries.
- **Symptom:** A `jsonb` subscript `[0]` missed the key "0", and `-> 0` of a scalar was NULL. `SIMILAR TO` ended a
  bracket expression at the `]` of a class and ignored escaped quotes. `char < ANY (varchar subquery)` took the extremes
  in the order of text. `a[2:3][1]` was an element of the slice. `true::name`, `char` to `bytea` and a zone with a
  fraction of a second differed.
- **Cause:** Each lacked a rule of PostgreSQL.
- **Fix:** Each follows it. A slice with further subscripts gets 0A000, like other uses of several dimensions.
- **Test:** `LivePostgresTest`, with `live-edge-cases.sql`, and
  `PostgresDifferenceTest.refusesSlicesOfSeveralDimensions`.
- **First attempt:** Changing the two casts made a stored unique index admit duplicates, as the tester of this change
  found. They now bind to another tree, so stored ones keep their values. The change for a zone with a fraction of a
  second was undone for that reason. `ON CONFLICT` matches both stored forms of a subscript.
