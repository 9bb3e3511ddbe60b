# After a failed revocation, an outage of the system group refused every role

- **Found by:** reading, and by the tester of the core with `REVOKE ...; INSERT ...` that failed with 23505.
- **Symptom:** In any later outage of the system group, roles got 57P03 for fragments that had a majority.
- **Cause:** The revocation had left its version in a fence of every group. A gateway commits an abandoned version only when a fence rejects it, and these cover one key each.
  `RevocationLease` took them for a missing revocation.
- **Fix:** A revocation whose commit fails starts to commit its version at once. `AbandonedFences` runs on every node, and commits the version of a fence that is one above the catalog in two successive rounds. That also covers a crashed gateway and the fences of tables.
- **Limit:** An outage that begins before the repair still refuses roles. No node can then know whether the revocation has committed.
- **Test:** `RevocationTest.fencesOfARevocationThatNeverCommitsFailNoRoleInALaterOutage`.
