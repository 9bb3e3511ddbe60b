# Some statements get 53200 instead of waiting or spilling (open)

- **Found by:** reading.
- **Symptom:** A join key or window partition with more rows than fit in memory, concurrent `INSERT ... SELECT`s, and a query
  over about 60 tables can be refused with 53200. Nothing is lost.
- **Cause:** A join spills by the hash of its key, which cannot divide the rows of one key. The other cases cannot wait for
  memory or spill either.
- **Fix:** None was attempted.
- **Test:** `SkewedJoinSpillTest.buildRowsOfOneKeySpill`, an expected failure. The other cases have none.
