# An interrupted add-node could not be repeated

- **Found by:** the tester of membership.
- **Symptom:** after a kill just after its join, the repeated command failed on the address, or added a second node and left the first as `joining`.
- **Cause:** `LocalMembers` always took an unused name.
- **Fix:** it resumes a joining member of the site whose key is in the directory and whose process does not run. `cluster.json` is written last, so a listed node only needs its start.
  A peer that already lists the node is left alone, a key without its certificate is replaced, and an emulator that was only configured is started.
  A process writes its own pid file before its JVM starts, so one whose command was killed just after starting it is found too.
- **Test:** `MembershipCommandTest.repeatedAddNodeStartsTheMemberThatAnInterruptedOneHasJoined`, `ManagedProcessTest`.
