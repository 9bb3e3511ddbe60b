# The fences of revocations failed unrelated statements (partly fixed)

- **Found by:** a stress run of schema changes, and the leads that it left.

| Symptom | Cause | Fix |
|---|---|---|
| After any `REVOKE`, a transaction that had called a routine got 40001 "version N or later is required" for a scan of an unrelated table. | A revocation fences one key in each group. It took the first, at which the scans of one table start. | It takes a key after all rows of a key space. |
| `RENAME` of a table with grants and `CREATE TABLE` in one transaction got 57P03 while an unrelated group lacked a majority. | The new table, without grants, counted as a possible successor of the old name. So the commit was a revocation, which needs every group. | A table that keeps its identifier has one successor. |

- **Still open:** A group that has the end of no key space, such as one slice of a table, has only keys that scans cover. `revocationRejectsNoScanOfASlice` is the expected failure.
  A fence without keys would need a change of the stored state of groups, which was not attempted. A `DROP` beside a `CREATE` can still count as a revocation.
- **Test:** `RevocationTest.revocationRejectsNoScanOfAnEarlierVersion` and `renameBesideANewTableIsNoRevocation`.
