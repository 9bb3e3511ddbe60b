# Forced moves ignored allowed sites

- **Found by:** a review of the documented limits.
- **Symptom:** `place_rows`, `move_group` and `merge_groups` copied rows to forbidden sites, where the hold after a forced move kept them for 10 minutes.
  A move that was decided before a constraint went on. A repair preferred the dead node's site even if it was forbidden, and obeyed only one of a group's constraints.
- **Cause:** Only the search knew the constraints.
- **Fix:** The executor checks the constraints of all of a group's tables before each step of any move. The procedures check first, for a clear 22023, and repairs choose
  among the allowed sites. A hold no longer suspends a constraint.
- **Tests:** `PlacementConstraintTest`, `ConstrainedMoveTest`.
