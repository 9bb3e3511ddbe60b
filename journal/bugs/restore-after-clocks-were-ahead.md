# After the clocks were ahead, a restore gives an older state

- **Found by:** the tester of backups, by reading, and then reproduced in the simulator.
- **Symptom:** All wall clocks were an hour ahead for 15 s. For the next hour, `--at` silently gave the state before the jump.
- **Cause:** Timestamps cannot go back, so later commits have timestamps above their wall times.
- **Fix:** The archive shows such a jump as a long round that is followed by rounds whose timestamps stand still. A restore refuses the times in the long round.
- **Cost:** Those times cannot be named, since no manifest has wall times. The times before them and the newest one can.
- **Test:** `ArchiveHealthTest.timeThatTheClocksHaveSkippedIsRefused`.
