# A stale read exceeded its bound after a suspension and a restart

- **Found by:** the tester who checked recorded histories, twice, when the whole machine stood still for over 20 s.
- **Symptom:** With a bound of 20 s, reads were 31 and 36 s old.
- **Cause:** A running node counts time that only its wall clock shows. `FreshnessArchive` dated the previous process's proofs by
  uptime alone, and dropped the suspensions that this process had seen.
- **Fix:** Proofs are saved with those suspensions included, and with the wall clock's offset. The next process takes the greater
  of the elapsed uptime and wall time.
- **Cost:** A wall clock that is set forward across a restart also ages the copies of a cut-off site.
- **Test:** `StaleReadTimeTest.suspensionCountsTowardsStalenessAfterARestart`. It reproduces the bug in the simulator; no real
  machine was suspended.
