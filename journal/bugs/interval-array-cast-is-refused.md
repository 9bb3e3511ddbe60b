# A cast to `interval day[]` is refused (open)

- **Found by:** the tester of recent fixes to types.
- **Symptom:** A cast of a computed value to an array of restricted intervals, or of a domain over them, gets 0A000.
- **Cause:** A node of protocol version 8 ignores the restriction in a plan. `ExpressionBuilder.addTruncation` spells it out for scalars, and refuses arrays even after the upgrade is finalized.
- **Fix:** Not attempted, for lack of time. The plain cast is right once version 9 is active.
- **Test:** `OpenDifferenceTest.computedArrayIsCastToRestrictedIntervals`.
