# A move away from a dead voter failed

- **Found by:** the tester of the fix of [revived groups](moved-group-revived.md).
- **Symptom:** With one of three voters down, a move to three running sites got 55000 if its leader had no copy yet.
- **Cause:** Its first step exchanged any one voter for the leader. It could keep the dead one, which a change now waits for.
- **Fix:** While a voter is unreachable, a move changes all voters in one step.
- **Cost:** The leader then moves after all copies instead of one.
- **Test:** `MoveStepTest`.
