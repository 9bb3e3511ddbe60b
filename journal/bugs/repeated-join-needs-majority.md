# An interrupted join could not be repeated

- **Found by:** a developer, from the lead that a `joining` member counts in majorities.
- **Symptom:** a second node joined a cluster of one, and was interrupted before its first start. Each further attempt failed with "no node that answers reaches most members", and so would its removal.
- **Cause:** a join needs most members, and the new member was already one of the two.
- **Fix:** the repetition of a join changes no member, so it needs no majority.
- **Rejected:** leaving such members out of majorities. The step to `active` would then change the quorums of removals and recovery tokens, without the check that a join has.
- **Test:** `MemberReplacementTest.interruptedJoinOfASingleNodeCanBeRepeated`.
