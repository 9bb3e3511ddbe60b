# A voter that has never had its replica does not count

- **Found by:** the second tester of the recovery fixes.
- **Symptom:** An index of a [constrained table](bug-constrained-table-change-during-outage.md) was created while C was cut off.
  A was then lost, and C returned. The table refused writes until `muro recover --force`.
- **Cause:** C has no replica, exactly as if it had committed with A and then been rolled back. So it waits for A.
- **State:** Open; no fix was built. `--force` on C loses nothing. Release 0.3.0 served, since it left the index at a forbidden site.
  After a restart of C, no fix keeps P6. Otherwise C could skip recovery if its process had fetched the layout from all other voters
  before they knew the group. That must not bypass a [token of the parent group](bug-restart-during-layout-change.md), which
  assumes that a replica from a snapshot probes the token's holders.
- **Test:** `ReturnedAbsentVoterTest.groupServes`, an expected failure.
