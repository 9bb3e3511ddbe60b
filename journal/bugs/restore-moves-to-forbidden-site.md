# A restore moved empty groups to forbidden sites

- **Found by:** a developer, from the lead that groups do not check a restore's fence for splits and moves.
- **Cause:** a restore first copied the backup's layout, and only then applied the placement constraints. The first step could thus choose a forbidden site.
  Such a move can outlast a crashed or paused owner, and so end after its successor has imported the rows. Only the move was reproduced, not that sequence.
- **Fix:** the first step obeys the constraints too. A former owner's split or move can then only cost time, so it needs no fence.
- **Test:** `ConstrainedMoveTest.restoreStartsNoMoveToAForbiddenSite`.
