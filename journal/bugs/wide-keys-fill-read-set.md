# An upsert of many wide keys got 54000

- **Found by:** a tester of earlier fixes.
- **Symptom:** `ON CONFLICT DO UPDATE` of 100,000 keys of 700 bytes reached the limit of 7 MiB of locked keys, as in 0.3.0.
- **Cause:** covering spans began only after 16,384 reads, and so many of these keys exceed the limit.
- **Fix:** they also begin at half of the limit, where they are smaller than their keys.
- **Cost:** such a transaction locks the keys between its own sooner.
- **Test:** `ManySmallStatementsTest.upsertOfWideKeysCommitsBeyondTheLimitOfLockedKeys`.
