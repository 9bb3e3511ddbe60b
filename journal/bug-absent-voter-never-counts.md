# A voter that has never had its replica does not count

- **Found by:** the second tester of the recovery fixes.
- **Symptom:** An index of a [constrained table](bug-constrained-table-change-during-outage.md) was created while C was cut off.
  A was then lost, and C returned. The table refused writes until `muro recover --force`.
- **Cause:** C has no replica, exactly as if it had committed with A and then been rolled back. So it waits for A.
- **State:** Open; no fix attempted. After a restart of C, none keeps P6. Otherwise C could count if it proved that its process is
  older than the group, which needs a new rule of recovery. `--force` on C loses nothing.
- **Test:** `ReturnedAbsentVoterTest.groupServes`, an expected failure.
