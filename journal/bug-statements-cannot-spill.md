# Some statements get 53200 instead of waiting or spilling (partly fixed)

- **Found by:** reading.
- **Symptom:** A statement whose rows exceed the memory budget can be refused with 53200. Nothing is lost.
- **Cause:** A join spilled by the hash of its key, which cannot divide the rows of one key, or those of a join without keys.
- **Fix:** Such build rows are joined in chunks, with one pass over the stored probe side for each.
- **Still open**, with no attempt: a window's partition, `RETURNING`, a write to a self-referencing table, concurrent `INSERT ... SELECT`s,
  and a query over about 60 tables.
- **Cost:** Those joins use the disk from a third of the budget on, as others do.
- **Test:** `SkewedJoinSpillTest`; its `windowPartitionSpills` is an expected failure.
