# A voter that had never had its replica did not count

- **Found by:** the second tester of the recovery fixes.
- **Symptom:** An index of a [constrained table](bug-constrained-table-change-during-outage.md) was created while C was cut off.
  A was then lost, and C returned. The table refused writes until `muro recover --force`.
- **Cause:** The index stayed a group of its own, since a merge needed all voters. C had no replica of it, exactly as if it had
  committed with A and then been rolled back. So it waited for A.
- **Fix:** The new group is merged without C into one that C has, before any row is written. C stores entries and votes there at once,
  and applies them after a snapshot. If C alone has the merge's entry, it copies the frozen source from B instead.
- **Rejected:** Letting C skip recovery in the new group, which could bypass a [token of the parent](bug-restart-during-layout-change.md).
- **Cost:** C copies the whole target group on its return, and cannot lead it until then.
- **Still open** if A is lost between the move and the merge. B and C then have the same disks and messages as if C had received its replica,
  committed with A and been rolled back, so serving could lose that commit. A's return or `recover --force` ends the wait.
- **Tests:** `ReturnedAbsentVoterTest`, with one expected failure, and `AllowedSiteOutageTest`.
