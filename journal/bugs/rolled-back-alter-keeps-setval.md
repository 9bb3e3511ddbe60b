# The rollback of `ALTER SEQUENCE` kept a later `setval`

- **Found by:** a review of the documented differences from PostgreSQL.
- **Symptom:** After `BEGIN; ALTER SEQUENCE s INCREMENT 2; SELECT setval('s', 50); ROLLBACK`, `nextval` returned 51, and 1 in PostgreSQL. Later calls of `nextval` stayed too.
  After a change of only `START` or `CACHE`, an undone `setval` to a lower value made the sequence repeat values.
- **Cause:** Without `RESTART`, the new definition uses the old counter, which is not transactional. PostgreSQL gives the transaction a copy, and blocks all others.
- **Rejected:** A copy without that lock would issue the values that other sessions take from the original meanwhile.
- **Fix:** Each alteration has a random revision, so the counter's fallback has the last value of the replaced definition, whoever took it. `SequenceAlterations` moves the counter back to
  that value at a rollback, `ROLLBACK TO` or handler, unless another transaction has used or altered the sequence since. A fault before that leaves only a gap.
  Revisions start once an upgrade is finalized.
- **Regression:** A tester showed that the first fix repeated values after `ROLLBACK TO` of a second alteration, whose fallback lacks those of other sessions. Any use of the committed definition now prevents the move.
- **Clean stop:** A leaseholder skipped the values up to its ceiling, which PostgreSQL does only after a crash. It now stores its position first, if its group answers within 1 s.
- **Test:** `TellerSqlTest` with `undone-sequences.sql`, and `SequenceDifferenceTest`.
- **Cost:** Every alteration fences the counter. Its rollback, and a clean stop, take one more commit.
