# A voter that had never had its replica did not count

- **Found by:** the second tester of the recovery fixes.
- **Symptom:** An index of a [constrained table](constrained-table-change-during-outage.md) was created while C was cut off.
  A was then lost, and C returned. The table refused writes until `muro recover --force`.
- **Cause:** The index stayed a group of its own, since a merge needed all voters. C had no replica of it, exactly as if it had
  committed with A and then been rolled back. So it waited for A.
- **Fix:** The new group is merged without C into one that C has, before any row is written. C stores entries and votes there at once,
  and applies them after a snapshot. If C alone has the merge's entry, it copies the frozen source from B instead.
- **Rejected:** Letting C skip recovery in the new group, which could bypass a [token of the parent](restart-during-layout-change.md).
- **Cost:** C copies the whole target group on its return, and cannot lead it until then.
- **Before the merge,** the loss of A still blocked the group, since C could have received its replica, committed with A and been rolled back. But a rollback
  needs a restart. So the entry before the promotion names C's last known process. If that process has no log of the group, it copies B's replica and skips recovery.
  Only learners of a group's first move are named: they were no voters of the parent at the split, so no token of theirs covers the group.
  A loss within the promotion's own two round trips still waits for A, since no route lists C yet.
- **Tests:** `ReturnedAbsentVoterTest` and `AllowedSiteOutageTest`.
