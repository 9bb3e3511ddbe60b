# A wait behind an undecided commit named the wrong fragment, or never ended

- **Found by:** the tester who checked recorded histories; the endless wait by reading.
- **Symptom:** A commit's second group lost its majority. A read of its row in the first group got 57P03 for that group, whose
  copies all ran. If the second group had no leader while all nodes were reachable, the read never ended.
- **Cause:** The leader said only that the request waited for an old prepare. The gateway did not know which groups that prepare
  needed.
- **Fix:** The answer lists them. The gateway probes their leaders, which makes their outage count, and names the one that is
  unavailable.
- **Cost:** `Waiting` and `Unavailable` gained a field. The row stays unreadable during the outage: the commit may have been
  acknowledged, or may yet be refused, so either value could break P2.
- **Test:** `RefusalCauseTest.refusalBehindAnUndecidedCommitNamesItsUnavailableGroup` and
  `readBehindAnUndecidedCommitIsRefusedWhileAllNodesAreReachable`.
